"""Which witness a key belongs to. A rotation keeps a member's enrollment, and a reissue begins the next one."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from coframe.protocol.approvals import MemberChange
from coframe.protocol.members import Member, Role
from coframe.protocol.witnesses import format_witness_id, get_witness_name
from coframe.storage.metadata import MetadataStore, compute_prefix_range

ENROLLMENTS_PREFIX = "enrollments/"  # Logged.
COUNT_PREFIX = f"{ENROLLMENTS_PREFIX}counts/"  # By name, in decimal: how often an administrator has replaced the key.
REPLACED_KEY_PREFIX = f"{ENROLLMENTS_PREFIX}keys/"  # The last key of a site's earlier enrollment, to its witness ID.


@dataclass(frozen=True)
class Enrollments:
    counts: Mapping[str, int]  # By name. An absent one is 0.
    replaced_ids: Mapping[str, str]  # By key.

    @classmethod
    def from_records(cls, records: Mapping[str, bytes]) -> "Enrollments":
        def select_values(prefix: str) -> dict[str, str]:
            return {
                key.removeprefix(prefix): value.decode() for key, value in records.items() if key.startswith(prefix)
            }

        counts = {name: int(value) for name, value in select_values(COUNT_PREFIX).items()}
        return cls(counts, select_values(REPLACED_KEY_PREFIX))

    def get_current_id(self, name: str) -> str:
        return format_witness_id(name, self.counts.get(name, 0))

    def collect_active_ids(self, members: Iterable[Member]) -> set[str]:
        return {self.get_current_id(member.name) for member in members if member.is_active_site}


class EnrollmentRecords:
    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata

    async def read_enrollments(self) -> Enrollments:
        return Enrollments.from_records(await self._metadata.get_prefix(ENROLLMENTS_PREFIX))

    async def read_local_enrollments(self) -> Enrollments:
        """The result may be stale."""
        return Enrollments.from_records(await self._metadata.get_local_range(compute_prefix_range(ENROLLMENTS_PREFIX)))

    async def get_current_id(self, name: str) -> str:
        return format_witness_id(name, int(await self._metadata.get(COUNT_PREFIX + name) or 0))

    async def get_replaced_id(self, public_key: str) -> str | None:
        value = await self._metadata.get(REPLACED_KEY_PREFIX + public_key)
        return None if value is None else value.decode()

    async def find_previous_holder(self, public_key: str) -> Member | None:
        """Return a revoked site that stands for the earlier enrollment whose last key is ``public_key``."""
        witness_id = await self.get_replaced_id(public_key)
        return (
            None if witness_id is None else Member(get_witness_name(witness_id), Role.SITE, public_key, is_revoked=True)
        )

    async def build_reissue_records(self, changes: Sequence[MemberChange]) -> dict[str, bytes]:
        """Return the records for an administrator's ``changes``. The members' generations must be read before this."""
        replaced = [old for old, new in changes if old is not None and old.public_key not in (None, new.public_key)]
        if not replaced:
            return {}
        enrollments, records = await self.read_enrollments(), {}
        for member in replaced:
            records[COUNT_PREFIX + member.name] = b"%d" % (enrollments.counts.get(member.name, 0) + 1)
            if member.role is Role.SITE:
                records[f"{REPLACED_KEY_PREFIX}{member.public_key}"] = enrollments.get_current_id(member.name).encode()
        return records
