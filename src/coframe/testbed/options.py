"""How a workload is run, as opposed to what it contains."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from coframe.protocol.errors import CoframeError

ReplayMode = Literal["auto", "bundle", "live", "none"]


@dataclass(frozen=True)
class SimulationOptions:
    output_directory: Path
    process_count: int | None = None  # Processes for sites; None starts one for each core.
    scratch_directory: Path | None = None  # For the sites' files; None prefers memory.
    replay: ReplayMode = "auto"  # "auto" is "bundle" if the disk has room for one, and otherwise "live".
    keep_pool: bool = False  # Keep the data of the local nodes, so that ``cluster up`` can start them again.
    credentials_directory: Path | None = None  # Of the administrator of an existing pool; None starts local nodes.
    barrier_address: tuple[str, int] | None = None  # The host of shard 0, and a free port on it.
    shard_index: int = 0
    shard_count: int = 1

    def __post_init__(self) -> None:
        if not 0 <= self.shard_index < self.shard_count:
            raise CoframeError(f"the shard index is {self.shard_index}, expected 0 to {self.shard_count - 1}")
        if self.shard_count > 1 and (self.credentials_directory is None or self.barrier_address is None):
            raise CoframeError(f"a run on {self.shard_count} shards needs --credentials and --barrier")
