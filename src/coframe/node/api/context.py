"""What every handler of one API worker shares."""

import time
from collections.abc import Hashable
from dataclasses import dataclass, field, replace
from functools import cached_property

from coframe.concurrency.tasks import TaskCache
from coframe.node.api.admission import Admission
from coframe.node.api.delta_reads import DeltaReads
from coframe.node.api.signature_cache import SignatureCache
from coframe.node.api.transfer_monitor import TransferMonitor
from coframe.node.api.update_sender import UpdateSender
from coframe.node.control import ControlClient
from coframe.node.keys.member_chains import MemberChains
from coframe.node.rate_limits import (
    DownloadQueue,
    MemberLimits,
    TokenBucket,
    UploadPermits,
    create_error_report_buckets,
)
from coframe.node.recovery.replies import ReplyRecorder
from coframe.node.recovery.suspensions import SuspensionMonitor
from coframe.node.runtime import NodeRuntime
from coframe.node.state.archives import ArchiveMarkers
from coframe.node.state.ledger import Ledger
from coframe.node.state.membership import Membership
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.node.state.site_releases import ReleaseRecorder
from coframe.protocol.blobs import BlobRef
from coframe.protocol.challenges import RoundSecret
from coframe.protocol.entry_proofs import EntryIndex
from coframe.protocol.report_proofs import ReportIndex
from coframe.protocol.round_copies import SealedRound


@dataclass(frozen=True)
class ApiContext:
    runtime: NodeRuntime
    ledger: Ledger
    view: RoundView
    records: Records
    membership: Membership
    admission: Admission
    transfers: TransferMonitor
    signatures: SignatureCache
    control: ControlClient
    started_at: float = field(default_factory=lambda: time.monotonic())
    limits: MemberLimits = field(default_factory=MemberLimits)
    downloads: DownloadQueue = field(default_factory=DownloadQueue)
    error_report_buckets: dict[str, TokenBucket] = field(default_factory=create_error_report_buckets)
    head_update: TaskCache[BlobRef, memoryview] = field(default_factory=lambda: TaskCache(1))
    update_sender: UpdateSender = field(default_factory=UpdateSender)
    public_blobs: set[BlobRef] = field(default_factory=set)  # Configurations, assets and the genesis weights.
    private_blobs: set[BlobRef] = field(default_factory=set)  # Stored records whose content no site may read.
    content_checks: TaskCache[BlobRef, bool] = field(default_factory=lambda: TaskCache(8))
    recovery_uploads: UploadPermits = field(default_factory=UploadPermits)
    transcript_uploads: UploadPermits = field(default_factory=UploadPermits)
    log_updates: TaskCache[Hashable, bytes] = field(default_factory=lambda: TaskCache(4))
    roster_indices: TaskCache[BlobRef, dict[str, int]] = field(default_factory=lambda: TaskCache(2))
    sealed_rounds: TaskCache[tuple[int, ...], SealedRound | None] = field(default_factory=lambda: TaskCache(1))
    open_secrets: TaskCache[int, RoundSecret] = field(default_factory=lambda: TaskCache(2))
    report_indices: TaskCache[int, ReportIndex | EntryIndex] = field(default_factory=lambda: TaskCache(2))

    async def open_snapshot(self) -> "ApiContext":
        """Return a context for one read-only request. This is its only linearizable read, and the others are local."""
        self.view.require_contact()
        ledger = Ledger(metadata := await self.runtime.metadata.open_snapshot())
        view = RoundView(ledger, await ledger.get_state())
        self.view.adopt_state(view.state)
        view.round_seen_at = self.view.round_seen_at
        return replace(self, runtime=replace(self.runtime, metadata=metadata), ledger=ledger, view=view)

    @cached_property
    def replies(self) -> ReplyRecorder:
        return ReplyRecorder(self.runtime.metadata)

    @cached_property
    def suspensions(self) -> SuspensionMonitor:
        return SuspensionMonitor(self.runtime, self.ledger.log)

    @cached_property
    def archive_markers(self) -> ArchiveMarkers:
        return ArchiveMarkers(self.runtime.metadata, self.ledger.log, self.runtime.blobs, self.runtime.identity.pool_id)

    @cached_property
    def delta_reads(self) -> DeltaReads:
        return DeltaReads(self.runtime.metadata, self.ledger, self.records, self.membership)

    @cached_property
    def member_chains(self) -> MemberChains:
        return MemberChains(self.runtime.metadata, self.runtime.keys)

    @cached_property
    def releases(self) -> ReleaseRecorder:
        return ReleaseRecorder(self.runtime.metadata)
