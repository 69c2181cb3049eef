"""The options of ``PoolFollower`` and ``SiteClient``."""

from concurrent.futures import Executor
from dataclasses import dataclass, field

from coframe.client.connection import ClientOptions
from coframe.client.pool_cache import PoolCache
from coframe.site.disclosure_policy import DisclosurePolicy

ROUND_SIZE_FACTOR = 2  # Leaves room for temporary copies of a round's files, and for the caches' journals.
MIN_CACHE_SHARE = 0.04  # Of max_disk_gb. The caches get it before a round's optional files, if the round leaves it.


@dataclass(frozen=True)
class SiteOptions:
    client: ClientOptions = field(default_factory=lambda: ClientOptions(retry_timeout_s=None))
    cache: PoolCache = field(default_factory=PoolCache)
    training_executor: Executor | None = None  # Separate, so that no audit answer queues behind training.
    rank: int | None = None  # Selects the node. None uses the index on the roster, which spreads sites evenly.
    disclosure_limits: DisclosurePolicy = field(default_factory=DisclosurePolicy)
    max_submissions_per_day: int | None = None
    max_disk_bytes: int | None = None
