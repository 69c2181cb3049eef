"""The quorum rules of the pool log: Flexible Paxos with the sites as acceptors.

A *witness* is one enrollment of a site: a reissue gives the name to another disk, and so to another witness. An
entry is *final* once W witnesses have stored it. A recovery resumes once R witnesses have promised its epoch.
W + R exceeds the witness count, so a recovery sees every final entry.
Both count organizations: one has stored an entry once any of its sites has, and has promised once all have.
A witness set names sites, so it stays in the log's private part. See journal/witness-quorums.md.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import pairwise, repeat

from msgspec import UNSET, UnsetType

from coframe.protocol.encoding import Count, Message
from coframe.protocol.members import MemberName

ENROLLMENT_SEPARATOR = "\x1f"  # No member's name has it.
MIN_WRITE_QUORUM_WITH_SLACK = 3  # Below it, a slack needs R = n, so the faulty witness could block every recovery.


def format_witness_id(name: str, enrollment: int) -> str:
    """``enrollment`` is the number of times that an administrator has replaced the member's key."""
    return f"{name}{ENROLLMENT_SEPARATOR}{enrollment}" if enrollment else name


def get_witness_name(witness_id: str) -> str:
    return witness_id.partition(ENROLLMENT_SEPARATOR)[0]


class WitnessSet(Message, frozen=True):
    """The default, without names, stands for the administrator: a pool has it at first and after a discontinuity."""

    names: tuple[MemberName, ...] = ()  # Sorted.
    write_quorum: Count = 0  # W
    read_quorum: Count = 0  # R
    organizations: tuple[Count, ...] | UnsetType = UNSET  # A number for each name. UNSET if all would differ.
    enrollments: tuple[Count, ...] | UnsetType = UNSET  # A number for each name. UNSET if all would be 0.

    def list_ids(self) -> list[str]:
        return list(map(format_witness_id, self.names, self.enrollments or repeat(0)))

    def list_groups(self) -> list[list[str]]:
        """Return the witness IDs of each organization's sites."""
        groups: dict[int, list[str]] = {}
        for witness_id, organization in zip(self.list_ids(), self.organizations or range(len(self.names)), strict=True):
            groups.setdefault(organization, []).append(witness_id)
        return list(groups.values())

    def list_absent_groups(self, present_ids: Collection[str]) -> list[list[str]]:
        """Return the groups that have none of ``present_ids``."""
        present = set(present_ids)
        return [group for group in self.list_groups() if present.isdisjoint(group)]

    def count_missing_writes(self, present_ids: Collection[str]) -> int:
        """Return how many further organizations than those of ``present_ids`` make W."""
        return max(0, self.write_quorum - len(self.list_groups()) + len(self.list_absent_groups(present_ids)))

    @property
    def slack(self) -> int:
        """How many organizations may lie or lose their log without the loss of a final entry."""
        return self.write_quorum + self.read_quorum - len(self.list_groups()) - 1


class WitnessChange(Message, frozen=True):
    """The entry at ``index`` appointed ``witnesses`` for the entries after it. The previous set stores that entry."""

    index: Count
    witnesses: WitnessSet


class MissingPromises(Message, frozen=True):
    """What a recovery still waits for."""

    site_count: Count  # At least this many of ``witness_ids`` must answer.
    witness_ids: tuple[str, ...]
    needs_administrator: bool


def choose_witnesses(
    site_names: Iterable[str],
    quorum: int,
    organizations: Mapping[str, str] | None = None,
    enrollments: Mapping[str, int] | None = None,
) -> WitnessSet:
    """Return the witness set of a roster whose rounds need ``quorum`` of the sites' ``organizations``.

    W is at most ``quorum``, so the sites of a published round can make it final. It is below the number of
    organizations, so one that is gone can be removed. Neither W nor R exceeds two thirds unless the slack requires it.
    """
    names = tuple(sorted(site_names))
    if not names:
        return WitnessSet()
    numbers: dict[str, int] = {}
    labels = tuple(numbers.setdefault(organizations[name] if organizations else name, len(numbers)) for name in names)
    two_thirds = -(-2 * len(numbers) // 3)
    write_quorum = min(quorum, two_thirds, max(1, len(numbers) - 1))
    read_quorum = max(len(numbers) - write_quorum + 1, two_thirds)
    if write_quorum >= MIN_WRITE_QUORUM_WITH_SLACK:
        read_quorum = max(read_quorum, len(numbers) - write_quorum + 2)
    counts = tuple((enrollments or {}).get(name, 0) for name in names)
    return WitnessSet(
        names,
        write_quorum,
        read_quorum,
        labels if len(numbers) < len(names) else UNSET,
        counts if any(counts) else UNSET,
    )


def propose_witnesses(
    changes: Sequence[WitnessChange],
    site_names: Collection[str],
    quorum: int,
    online_ids: Collection[str],
    organizations: Mapping[str, str] | None = None,
    enrollments: Mapping[str, int] | None = None,
) -> WitnessSet | None:
    """Return the witness set to appoint now, if any. ``changes`` is a result of ``drop_superseded_changes``.

    Only a set can appoint its successor, so one that never runs would block the pool. A set is therefore appointed
    only while W of its organizations are in ``online_ids``, and the first one only once a round can open.
    """
    current, proposed = changes[-1].witnesses, choose_witnesses(site_names, quorum, organizations, enrollments)
    if len(changes) > 1 or proposed == current or (not current.names and len(proposed.list_groups()) < quorum):
        return None
    return None if proposed.count_missing_writes(online_ids) else proposed


def drop_superseded_changes(changes: Sequence[WitnessChange], final_index: int) -> tuple[WitnessChange, ...]:
    """Return the changes whose witnesses still count: the newest final one, and those after it."""
    superseded_count = sum(successor.index <= final_index for _, successor in pairwise(changes))
    return tuple(changes[superseded_count:])


def compute_final_index(changes: Sequence[WitnessChange], final_index: int, stored_indices: Mapping[str, int]) -> int:
    """Return the newest final index, given that ``final_index`` is final.

    ``stored_indices`` has the results of ``pool_log.get_acknowledged_index`` by witness ID. The administrator's
    entries become final together with the entry that appoints the sites, once W of those have stored it.
    """
    changes = drop_superseded_changes(changes, final_index)
    for change, successor in zip(changes, [*changes[1:], None], strict=True):
        if not (witnesses := change.witnesses).names:
            continue
        indices = sorted(
            (max(stored_indices.get(name, 0) for name in group) for group in witnesses.list_groups()), reverse=True
        )
        if (stored_index := indices[witnesses.write_quorum - 1]) < change.index:
            break
        if successor is None or stored_index < successor.index:
            return max(final_index, stored_index)
        final_index = max(final_index, successor.index)
    return final_index


def needs_retired_witness(changes: Sequence[WitnessChange], active_ids: Collection[str]) -> bool:
    """Return whether no new entry can become final without a witness that was revoked or replaced."""
    return any(change.witnesses.count_missing_writes(active_ids) for change in changes)


def find_missing_promises(
    changes: Sequence[WitnessChange],
    final_index: int,
    promised_ids: Collection[str],
    has_administrator: bool,
    enrolled_ids: Collection[str] = (),
) -> MissingPromises | None:
    """Return None if a recovery may resume from the log that has ``changes`` and is final up to ``final_index``.

    No log of ``promised_ids``, nor of the administrator who has promised, may be later than that log.
    Sites replace the administrator without its acknowledgment. So while it counts, a later log may have appointed any
    of the members that this log has enrolled, and all ``enrolled_ids`` must promise.
    """
    site_count, witness_ids, needs_administrator = 0, set[str](), False
    for change in drop_superseded_changes(changes, final_index):
        witnesses = change.witnesses
        absent_ids = set(witnesses.list_ids() or enrolled_ids).difference(promised_ids)
        needs_administrator |= not witnesses.names and not has_administrator
        absent_counts = sorted(len(absent_ids.intersection(group)) for group in witnesses.list_groups())
        if missing_count := sum(absent_counts[: witnesses.read_quorum]) if witnesses.names else len(absent_ids):
            site_count, witness_ids = max(site_count, missing_count), witness_ids | absent_ids
    if not site_count and not needs_administrator:
        return None
    return MissingPromises(site_count, tuple(sorted(witness_ids)), needs_administrator)
