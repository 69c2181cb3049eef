"""A round that is due and has not opened or ended, as the status and the sites learn of it."""

from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

PROGRESS_PATH = "/v1/progress"


class Stall(Struct, frozen=True):
    round_number: int
    transition: Literal["open", "end"]
    overdue_s: int
    cause: str  # It names no site.
    detail: str | None = None  # A node's own error message. It may name a site, so only readers get it.
    remedy: str | None = None  # Unless ``cause`` or another notice has it.

    def remove_detail(self) -> "Stall":
        return replace(self, detail=None)

    @property
    def description(self) -> str:
        detail = f" ({self.detail})" if self.detail else ""
        remedy = f" {self.remedy}." if self.remedy else ""
        return f"Round {self.round_number} is overdue to {self.transition}: {self.cause}{detail}.{remedy}"


class PoolProgress(Struct, frozen=True):
    has_capacity: bool = True  # Whether the nodes have disk space for a round.
    stall: Stall | None = None  # Without its detail.
