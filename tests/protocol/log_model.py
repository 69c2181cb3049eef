"""A bounded model of the pool log: a breadth-first search for two final logs of which neither extends the other.

A *run* is one epoch of the nodes. A snapshot of any state of any run can start another run, and every run continues
beside the others. Any witness can miss any message. The quorum rules are the functions of ``protocol.witnesses``.
``python -m tests.protocol.log_model`` searches larger bounds than the tests do.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

from coframe.protocol import witnesses
from coframe.protocol.witnesses import WitnessChange, WitnessSet

ADMINISTRATOR = "@"
Roster = tuple[str, int]  # One letter for each site, and the quorum of its rounds. A reissue of a is A.


class Entry(NamedTuple):
    epoch: int
    appointed: WitnessSet | None = None
    members: Roster | None = None  # An administrator's command has made these the enrolled sites.


Log = tuple[Entry, ...]  # The entry at offset 0 is the initial state, which is final.


def get_position(log: Log) -> tuple[int, int]:
    return log[-1].epoch, len(log)


@dataclass(frozen=True)
class Rules:
    """The defaults are the real rules. A test weakens one at a time."""

    choose_witnesses: Callable = witnesses.choose_witnesses
    compute_final_index: Callable = witnesses.compute_final_index
    find_missing_promises: Callable = witnesses.find_missing_promises
    get_position: Callable = get_position
    keeps_promises: bool = True
    starts_epoch_with_entry: bool = True
    counts_enrollments: bool = True  # Otherwise a witness is a name, which the log's members give to one disk.


class Bounds(NamedTuple):
    rosters: tuple[Roster, ...]  # The initial one, and those that any run may appoint at any time.
    append_counts: tuple[int, ...] = (1, 0)  # For each run: the entries beside the one that starts its epoch.
    faulty_sites: str = ""  # They promise with an empty log, and acknowledge any epoch. That covers a lost disk.
    # The administrator stores each change of the members, and a run appoints only those. Otherwise a run appoints any
    # roster, and the administrator stores the entry that appoints sites in its place.
    has_commands: bool = False


class Run(NamedTuple):
    epoch: int
    log: Log
    final_index: int = 0
    promised: frozenset[str] | None = None  # None once the run has resumed.
    stored_indices: frozenset[tuple[str, int]] = frozenset()
    append_count: int = 0


class Witness(NamedTuple):
    promised_epoch: int
    log: Log
    final_index: int = 0


class State(NamedTuple):
    runs: tuple[Run, ...]
    witnesses: tuple[Witness, ...]
    final_log: Log  # The longest that any run has found final.


Step = tuple[str, State]


@cache
def list_changes(log: Log) -> tuple[WitnessChange, ...]:
    return tuple(WitnessChange(index, entry.appointed) for index, entry in enumerate(log) if entry.appointed)


@cache
def get_members(log: Log) -> Roster:
    return next((entry.members for entry in reversed(log) if entry.members), ("", 1))


def replace_item(items: tuple, index: int, item: object) -> tuple:
    return (*items[:index], item, *items[index + 1 :])


class ForkFoundError(Exception):
    """The argument describes the step that made a conflicting log final."""


class Model:
    def __init__(self, bounds: Bounds, rules: Rules) -> None:
        self.bounds, self.rules = bounds, rules
        self.witness_sets = {
            (names, quorum): rules.choose_witnesses(names if rules.counts_enrollments else names.lower(), quorum)
            for names, quorum in bounds.rosters
        }
        self.names = sorted({name for names, _ in bounds.rosters for name in names or ADMINISTRATOR})

    def list_witness_ids(self, log: Log, disks: Iterable[str]) -> list[str]:
        """Return for whom ``disks`` answer in a run that has ``log``."""
        if self.rules.counts_enrollments:
            return list(disks)
        return [disk.lower() for disk in disks if disk in get_members(log)[0]]

    def find_fork(self) -> tuple[list[str] | None, int]:
        """Return the shortest trace to a fork, or None, and the number of visited states."""
        roster = self.bounds.rosters[0]
        log = (Entry(0, self.witness_sets[roster], roster if self.bounds.has_commands else None),)
        initial = State((Run(0, log),), (Witness(0, log),) * len(self.names), log)
        queue, parents = deque([initial]), {initial: None}
        while queue:
            state = queue.popleft()
            try:
                for description, successor in self.list_steps(state):
                    if successor not in parents:
                        parents[successor] = (description, state)
                        queue.append(successor)
            except ForkFoundError as fork:
                trace = [str(fork)]
                while (parent := parents[state]) is not None:
                    description, state = parent
                    trace.insert(0, description)
                return trace, len(parents)
        return None, len(parents)

    def list_steps(self, state: State) -> Iterator[Step]:
        for run_index, run in enumerate(state.runs):
            yield from self.list_snapshots(state, run)
            if run.promised is None:
                yield from self.list_appends(state, run_index)
                yield from self.list_acknowledgments(state, run_index)
            else:
                yield from self.list_promises(state, run_index)

    def list_snapshots(self, state: State, source: Run) -> Iterator[Step]:
        """A run's epoch exceeds its source's. Otherwise the order of the epochs is arbitrary."""
        unused_epochs = set(range(source.epoch + 1, len(self.bounds.append_counts))) - {run.epoch for run in state.runs}
        for epoch in unused_epochs:
            runs = sorted(
                [*state.runs, Run(epoch, source.log, source.final_index, frozenset())], key=lambda run: run[0]
            )
            yield f"a snapshot of run {source.epoch} starts run {epoch}", state._replace(runs=tuple(runs))

    def list_appends(self, state: State, run_index: int) -> Iterator[Step]:
        """Unlike ``propose_witnesses``, a run may appoint a set while another appointment is not final."""
        run = state.runs[run_index]
        if run.append_count == self.bounds.append_counts[run.epoch]:
            return
        current = list_changes(run.log)[-1].witnesses
        members, has_commands = get_members(run.log), self.bounds.has_commands
        sets = [self.witness_sets[members]] if has_commands else self.witness_sets.values()
        entries = [Entry(run.epoch), *(Entry(run.epoch, other) for other in sets if other != current)]
        entries += [Entry(run.epoch, None, other) for other in self.bounds.rosters if has_commands and other != members]
        for entry in entries:
            appointed = entry.appointed
            updated = run._replace(log=(*run.log, entry), append_count=run.append_count + 1)
            successor = state._replace(runs=replace_item(state.runs, run_index, updated))
            if ADMINISTRATOR in self.names and (entry.members if has_commands else appointed and not current.names):
                index = self.names.index(ADMINISTRATOR)
                if state.witnesses[index].promised_epoch > run.epoch:
                    continue
                administrator = Witness(run.epoch, updated.log, run.final_index)
                successor = successor._replace(witnesses=replace_item(state.witnesses, index, administrator))
            content = "".join(appointed.names) if appointed else entry.members or "an entry"
            yield f"run {run.epoch} appends {content}", successor

    def list_acknowledgments(self, state: State, run_index: int) -> Iterator[Step]:
        run = state.runs[run_index]
        for index, (name, witness) in enumerate(zip(self.names, state.witnesses, strict=True)):
            if name not in self.bounds.faulty_sites:
                if witness.promised_epoch > run.epoch and self.rules.keeps_promises:
                    continue
                witness = Witness(max(run.epoch, witness.promised_epoch), run.log, run.final_index)
            acknowledged = dict.fromkeys(self.list_witness_ids(run.log, [name]), len(run.log) - 1)
            stored_indices = dict(run.stored_indices) | acknowledged
            final_index = self.rules.compute_final_index(list_changes(run.log), run.final_index, stored_indices)
            description = f"{name} stores {len(run.log) - 1} entries of run {run.epoch}"
            shorter, longer = sorted([state.final_log, run.log[: final_index + 1]], key=len)
            if longer[: len(shorter)] != shorter:
                raise ForkFoundError(description)
            pending = frozenset(item for item in stored_indices.items() if item[1] > final_index)
            runs = replace_item(state.runs, run_index, run._replace(final_index=final_index, stored_indices=pending))
            yield description, State(runs, replace_item(state.witnesses, index, witness), longer)

    def list_promises(self, state: State, run_index: int) -> Iterator[Step]:
        """A run resumes as soon as it may."""
        run = state.runs[run_index]
        for index, (name, witness) in enumerate(zip(self.names, state.witnesses, strict=True)):
            if name in run.promised or witness.promised_epoch > run.epoch:
                continue
            updated, description = run._replace(promised=run.promised | {name}), f"{name} promises run {run.epoch}"
            if self.rules.get_position(witness.log) > self.rules.get_position(run.log):
                is_extension = witness.log[: run.final_index + 1] == run.log[: run.final_index + 1]
                final_index = max(witness.final_index, run.final_index if is_extension else 0)
                updated = updated._replace(log=witness.log, final_index=final_index)
            if not self.rules.find_missing_promises(
                list_changes(updated.log),
                updated.final_index,
                self.list_witness_ids(updated.log, updated.promised),
                ADMINISTRATOR in updated.promised,
                get_members(updated.log)[0],
            ):
                log = (*updated.log, Entry(run.epoch)) if self.rules.starts_epoch_with_entry else updated.log
                updated, description = updated._replace(log=log, promised=None), f"{description}, which resumes"
            if name not in self.bounds.faulty_sites:
                witness = witness._replace(promised_epoch=run.epoch)
            runs = replace_item(state.runs, run_index, updated)
            yield description, state._replace(runs=runs, witnesses=replace_item(state.witnesses, index, witness))


LARGE_BOUNDS = {
    "three runs, three sites": Bounds((("abc", 2),), (1, 1, 1)),
    "three runs, one of two sites replaced": Bounds((("ab", 1), ("bc", 1)), (1, 1, 0)),
    "three runs, the only site replaced": Bounds((("a", 1), ("b", 1)), (2, 1, 0)),
    "three runs, an empty roster": Bounds((("", 1), ("a", 1), ("b", 1)), (1, 1, 0)),
    "all sites revoked, and others enrolled": Bounds((("a", 1), ("", 1), ("b", 1)), (3, 1)),
    "a batch replaces two of three sites": Bounds((("abc", 2), ("cde", 2)), (2, 0)),
    "enrollment, then a lower quorum": Bounds((("abc", 3), ("abcd", 3), ("abcd", 1)), (2, 0)),
    "a faulty site of five, then of four": Bounds((("abcde", 3), ("abcd", 3)), (1, 1), faulty_sites="a"),
    "a reissue of one of three sites": Bounds((("abc", 2), ("abC", 2)), (2, 0), has_commands=True),
    "a reissue by way of an invitation": Bounds((("ab", 1), ("a", 1), ("aB", 1)), (3, 0), has_commands=True),
    "three runs, the only site reissued": Bounds((("a", 1), ("A", 1)), (2, 1, 0), has_commands=True),
    "three runs, the first site": Bounds((("", 1), ("a", 1)), (2, 1, 0), has_commands=True),
}

if __name__ == "__main__":
    for title, large_bounds in LARGE_BOUNDS.items():
        fork_trace, state_count = Model(large_bounds, Rules()).find_fork()
        print(f"{title}: {'; '.join(fork_trace or ['no fork'])} ({state_count:,} states)", flush=True)
