"""Compares the nodes' results of one round: which one enough regions have computed, and which nodes are wrong."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from coframe.node.rounds.ending import SignedEnding


class Vote(NamedTuple):
    node_index: int
    region: str
    plan_nodes: tuple[int, ...]  # Each of them has computed a part of the result.
    attempt_number: int
    signed: SignedEnding
    has_whole_sums: bool = False  # The node has combined its partners' exports, which no other vote has used.

    @property
    def attempt(self) -> tuple[tuple[int, ...], int]:
        return self.plan_nodes, self.attempt_number

    @property
    def inputs(self) -> tuple[tuple[int, ...], int, int | None]:
        """Equal for votes from the same stripes."""
        return *self.attempt, self.node_index if self.has_whole_sums else None


class Tally:
    """Results are compared by ``SignedEnding.digest``."""

    def __init__(self, region_threshold: int) -> None:
        self._region_threshold = region_threshold
        self.votes: dict[str, list[Vote]] = {}  # By digest, in the order of their first arrival.
        self.holders: defaultdict[str, set[int]] = defaultdict(set)  # The nodes that have stored each result's blobs.
        self.agreed_digest: str | None = None

    def add_vote(self, vote: Vote, is_stored: bool) -> None:
        votes = self.votes.setdefault(digest := vote.signed.digest, [])
        votes.append(vote)
        if is_stored:
            self.holders[digest].add(vote.node_index)
        if self.agreed_digest is None and self._is_confirmed(votes):
            self.agreed_digest = digest

    def _is_confirmed(self, votes: list[Vote]) -> bool:
        if self._region_threshold > 1:
            return len({vote.region for vote in votes}) >= self._region_threshold
        # In a pool of one region, a result counts once most of the nodes that have computed it agree.
        return any(2 * len({item.node_index for item in votes}) > len(vote.plan_nodes) for vote in votes)

    @property
    def is_disputed(self) -> bool:
        return len(self.votes) > 1

    def list_regions(self) -> set[str]:
        return {vote.region for votes in self.votes.values() for vote in votes}

    def _list_wrong_votes(self) -> list[Vote]:
        return [vote for digest, votes in self.votes.items() if digest != self.agreed_digest for vote in votes]

    def _list_correct_votes(self) -> list[Vote]:
        return self.votes[self.agreed_digest] if self.agreed_digest else []

    def list_proven_wrong_nodes(self) -> set[int]:
        """Return the nodes that computed another result alone, or from stripes that gave others the agreed one."""
        correct_inputs = {vote.inputs for vote in self._list_correct_votes()}
        return {
            vote.node_index
            for vote in self._list_wrong_votes()
            if len(vote.plan_nodes) == 1 or vote.inputs in correct_inputs
        }

    def list_outvoted_nodes(self) -> set[int]:
        """Return the proven wrong nodes, and those whose partner got the agreed result in the same attempt."""
        correct_attempts = {vote.attempt for vote in self._list_correct_votes()}
        outvoted = {vote.node_index for vote in self._list_wrong_votes() if vote.attempt in correct_attempts}
        return outvoted | self.list_proven_wrong_nodes()

    def list_possible_causes(self, node_index: int) -> set[int]:
        """Return the other nodes whose error would explain the wrong results in which ``node_index`` had a part."""
        if node_index in self.list_proven_wrong_nodes():
            return set()
        return {index for nodes in self._list_wrong_plans() if node_index in nodes for index in nodes} - {node_index}

    def list_suspects(self) -> set[int]:
        """Return the nodes that had a part in a result other than the agreed one, and have not computed one alone."""
        tested = _list_solo_nodes(vote for votes in self.votes.values() for vote in votes)
        return {index for plan_nodes in self._list_wrong_plans() for index in plan_nodes} - tested

    def list_wrong_nodes(self) -> set[int]:
        """If no node of a wrong plan is proven wrong, name those with the least evidence of being correct."""
        if self._region_threshold == 1:  # Two nodes have encoded each stripe, and no node is tested alone.
            return {vote.node_index for vote in self._list_wrong_votes()}
        wrong, correct = self.list_proven_wrong_nodes(), _list_solo_nodes(self._list_correct_votes())
        unexplained = [set(nodes) for nodes in self._list_wrong_plans() if wrong.isdisjoint(nodes)]
        agreeing = {vote.node_index for vote in self._list_correct_votes()}
        return wrong.union(*(nodes - agreeing or nodes - correct or nodes for nodes in unexplained))

    def _list_wrong_plans(self) -> set[tuple[int, ...]]:
        correct_inputs = {vote.inputs for vote in self._list_correct_votes()}
        return {vote.plan_nodes for vote in self._list_wrong_votes() if vote.inputs not in correct_inputs}


def _list_solo_nodes(votes: Iterable[Vote]) -> set[int]:
    return {vote.node_index for vote in votes if len(vote.plan_nodes) == 1}
