"""The replies of the status endpoints. They are not signed, and hold real units."""

from typing import Literal

from msgspec import UNSET, Struct, UnsetType

from coframe.protocol.api import Phase
from coframe.protocol.encoding import Count, Message
from coframe.protocol.errors import Reason
from coframe.protocol.members import Role
from coframe.protocol.recovery import RecoveryStatus
from coframe.protocol.regions import RegionStatus
from coframe.protocol.rounds import RefusedAttempt
from coframe.protocol.site_errors import SiteErrorSummary
from coframe.protocol.stalls import Stall
from coframe.protocol.wrong_results import WrongResult

STATUS_PATH = "/v1/status"
MEMBER_STATUS_PATH = "/v1/status/members"
MIN_REGRESSION = 0.002  # Of the mean of both errors. Smaller changes are within the noise of an honest pool.
# A ``tolerated_loss_count`` while the node has not checked its disk. Earlier releases allow no failure for it either.
UNKNOWN_LOSS_COUNT = -2

MemberState = Literal["active", "invited", "suspended", "revoked"]
ENROLLED_STATES = ("active", "suspended")


class MaintenanceStatus(Message, frozen=True):
    """The counts of repaired and corrupt pieces start from zero when the process starts."""

    checked_at_ms: Count  # Unix time. The file survives a restart, so compare this with the time of the fault.
    is_repair_complete: bool  # Every round was checked since the node started, and satisfies the storage invariant.
    pending_round_count: Count  # Rounds with any work left: checking, repair, recoding, archiving or eviction.
    missing_blob_count: Count  # Blobs that the reachable nodes hold with too little redundancy.
    lost_count: Count  # Blobs that a report names, and that neither the nodes nor the archive can rebuild.
    repaired_count: Count
    corrupt_count: Count
    stored_bytes: Count  # This node's pieces, as of each round's last check.
    unarchived_bytes: Count
    last_error: str | None  # Of a round that is still pending.
    version: Literal[1] = 1
    tolerated_loss_count: int | UnsetType = UNSET  # The least among the missing blobs; -1 if one is unreadable now.
    generation: Count | UnsetType = UNSET  # Of the node set that was checked; absent for the first.
    coded_blob_bytes: Count = 0  # The total size of the stored blobs whose pieces depend on the node count.
    coded_piece_bytes: Count = 0  # This node's pieces of them, a part of ``stored_bytes``.
    legacy_absent_count: Count | UnsetType = UNSET  # Submissions that a retention before 0.4.0 may have deleted.

    @property
    def node_generation(self) -> int:
        return self.generation or 0

    @property
    def is_conclusive(self) -> bool:
        return self.tolerated_loss_count != UNKNOWN_LOSS_COUNT


class NodeHealth(Message, frozen=True):
    is_available: bool
    has_capacity: bool
    disk_free_bytes: int
    disk_total_bytes: int
    resident_bytes: int  # Of the supervisor and all of its children.
    certificate_expires_at_s: int
    maintenance: MaintenanceStatus | None  # None until the maintenance worker has made its first pass.
    dispute_count: int = 0  # Deltas that wait for a third region, because this node's verdict and another differ.

    @property
    def has_storage_error(self) -> bool:
        """The other ``storage_problems`` are work in progress."""
        status = self.maintenance
        return status is not None and bool(not self.has_capacity or status.lost_count or status.last_error)

    @property
    def storage_problems(self) -> list[str]:
        if (status := self.maintenance) is None:
            return ["not checked yet"]
        problems = [] if self.has_capacity else ["no capacity for a round"]
        counts = {"lost blobs": status.lost_count, "blobs with reduced redundancy": status.missing_blob_count}
        problems += [f"{count} {description}" for description, count in counts.items() if count]
        return [*problems, status.last_error] if status.last_error else problems


class NodeStatus(Struct, frozen=True):
    index: int
    url: str
    state: Literal["leader", "follower", "no quorum", "unreachable"]
    health: NodeHealth | None
    is_slow: bool = False  # The other nodes leave it out until it keeps up again.
    release: str | None = None  # None if the node did not answer.
    is_restarting: bool = False  # A restart of the workers explains that it is slow or down, or has a storage error.
    region: str | None = None
    has_certified_key: bool = True  # If not, it serves no site.
    has_wrong_result: bool = False  # ``PoolStatus.wrong_results`` has the details.

    @property
    def is_available(self) -> bool:
        return self.state in ("leader", "follower")

    @property
    def is_down(self) -> bool:
        return self.state in ("no quorum", "unreachable")

    @property
    def has_fault(self) -> bool:
        return not self.is_restarting and (self.is_down or self.is_slow or self.has_wrong_result)

    @property
    def description(self) -> str:
        if self.is_available and not self.has_certified_key:
            return f"{self.state}, no certified key"
        if self.has_wrong_result:
            return f"{self.state}, wrong results"
        if self.is_restarting:
            return f"{self.state}, starting" if self.is_available else "restarting"
        return f"{self.state}, slow" if self.is_slow and self.is_available else self.state


class Durability(Struct, frozen=True):
    lost_blob_count: int
    tolerated_failure_count: int  # How many more nodes may fail, disks included, with no loss and no outage.
    is_degraded: bool
    description: str


class MemberStatus(Struct, frozen=True):
    name: str
    role: Role
    state: MemberState  # In the next round.
    public_key: str | None
    suspended_until_round: int | None
    # Of a site that has waited for a round on a node of release 0.3.0 or later.
    release: str | None = None
    format_version: int | None = None  # The newest that the site reads.
    organization: str = ""  # By default its own name.

    @property
    def has_organization(self) -> bool:
        return self.organization not in ("", self.name)

    @property
    def description(self) -> str:
        return f"suspended through round {self.suspended_until_round}" if self.state == "suspended" else self.state


class LiveRound(Struct, frozen=True):
    """The newest round. After its end the counts are those of its report."""

    number: int
    phase: Phase
    age_s: float
    deadline_s: float
    quorum: int
    roster_size: int
    uploading_count: int
    auditing_count: int
    accepted_count: int
    refusals: dict[str, int]
    absent_sites: list[str]  # On the roster, and not heard from in this round.
    # Unix times. The last two are estimates, and None where they do not apply.
    opened_at_s: float  # 0 after a restore; ``age_s`` then counts from when the node first saw the round.
    closes_at_s: float | None
    next_opening_at_s: float | None
    is_skipped: bool = False  # It ended without a revision.
    absent_count: int = 0  # Of ``absent_sites``, which is empty for a viewer.
    accepted_organization_count: int | None = None  # What the quorum counts. None if each site is its own.
    closes_by_s: float | None = None  # The upper bound of ``closes_at_s``. Only an outage of the pool moves it.

    @property
    def quorum_description(self) -> str:
        count = self.accepted_organization_count
        if count is None:
            return f"quorum {self.quorum}"
        return f"{count} organization{'s' * (count != 1)}, quorum {self.quorum}"

    @property
    def is_below_quorum(self) -> bool:
        count = self.accepted_organization_count
        return (self.accepted_count if count is None else count) < self.quorum

    @property
    def description(self) -> str:
        if self.is_skipped:
            return "skipped"
        return "extended" if self.phase == "open" and self.age_s > self.deadline_s else self.phase


class RoundSummary(Struct, frozen=True):
    round: int
    revision: int | None  # None if the round was skipped.
    base_revision: int
    skip_reason: str | None
    skip_message: str | None
    accepted_count: int
    refusals: dict[str, int]
    median_rotation_degrees: float | None
    median_residual: float | None
    max_residual: float | None
    # Ratios on the round's sample of held-out public episodes. None if nothing was combined.
    one_step_before: float | None = None
    one_step_after: float | None = None
    five_step_before: float | None = None
    five_step_after: float | None = None
    drift_degrees: float | None = None  # From the frame of the genesis.
    latent_rms: float | None = None
    shuffled_after: float | None = None  # The 1-step ratio with the actions of other transitions.
    last_verdict_at_s: int | None = None  # Unix time.
    is_converted: bool = False  # The round started from the conversion of a base revision of format version 1.

    @property
    def base_description(self) -> str:
        return f"{'the conversion of ' * self.is_converted}revision {self.base_revision}"

    @property
    def error_change(self) -> float | None:
        """The change of the mean of both errors."""
        if self.one_step_after is None:
            return None
        before = (self.one_step_before or 0) + (self.five_step_before or 0)
        return (self.one_step_after + (self.five_step_after or 0) - before) / 2

    @property
    def is_regression(self) -> bool:
        return self.skip_reason == Reason.REGRESSION or (self.error_change or 0) > MIN_REGRESSION


class PoolStatus(Struct, frozen=True):
    pool: str
    head_revision: int
    head_hash: str
    round: LiveRound | None  # None before the first round, or if its roster is lost.
    last_ended_round: RoundSummary | None
    interval_s: float  # 0 if the configuration is lost.
    is_paused: bool
    site_counts: dict[MemberState, int]
    nodes: list[NodeStatus]
    notices: list[str]  # What keeps the next round from opening, or sets it apart.
    durability: Durability
    skipped_round_count: int  # Since the head revision.
    pending_attempts: list[RefusedAttempt]  # Refused before a receipt, and in no report yet.
    format_version: int | None = None  # Of the next round. None if the configuration is lost.
    release_counts: dict[str, int] = {}  # Of the enrolled sites.
    site_errors: SiteErrorSummary = SiteErrorSummary()  # Of the head revision, as the sites report them.
    progress_notices: list[str] = []  # Those of ``notices`` that report no fault.
    recovery: RecoveryStatus = RecoveryStatus()
    wrong_results: list[WrongResult] = []  # The newest of each node, if it is recent.
    regions: list[RegionStatus] = []
    notice_sites: dict[str, list[str]] = {}  # By notice: all the sites that it concerns. Empty for a viewer.
    stall: Stall | None = None  # One of ``notices`` describes it.
    withheld_revision: int | None = None  # A later one than ``head_revision``, which is not final yet.
