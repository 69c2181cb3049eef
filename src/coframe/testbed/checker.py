"""Checks a history and a bundle against the pool's promises. It reads nothing else, and runs no node code."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import numpy as np

from coframe.formats import get_round_format
from coframe.formats.budget import compute_round_budget
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes, decode_message, hash_message
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.round_budget import RoundBudget
from coframe.protocol.rounds import (
    ZERO_DIGEST,
    Revision,
    RoundReport,
    RoundResult,
    Submission,
)
from coframe.protocol.standings import TIMEOUT_REASONS
from coframe.replay.bundle import Bundle
from coframe.replay.pool_history import list_replayed_blobs
from coframe.testbed.forgers.behaviors import compute_pass_probability
from coframe.testbed.history import HISTORY_FILE_NAME, read_history
from coframe.testbed.observations import Observations, RoundObservations, SiteRound
from coframe.testbed.population import SiteProfile, create_generator, draw_population
from coframe.testbed.summary import Violation
from coframe.testbed.workload import FORGING_BEHAVIORS, HONEST_BEHAVIORS

BUNDLE_DIRECTORY_NAME = "bundle"
TIMING_TOLERANCE_S = 1.0  # Covers transit, and the difference between the nodes' estimates of a deadline.
CLOCK_ERROR_S = 0.05  # Between the client processes.
FALSE_ALARM_PROBABILITY = 0.001  # For each behavior, of a violation although the audit meets its bound.
CANARY_SITES_PER_ROUND = 8
FORGERY_REASONS = (Reason.AUDIT_FAILED, Reason.PROBE_MISMATCH, Reason.INVALID_FRAME, Reason.OUT_OF_RANGE)


@dataclass(frozen=True)
class EndedRound:
    result: RoundResult
    report: RoundReport
    config: PoolConfig


@dataclass(frozen=True)
class FinalState:
    """What the pool holds after the run."""

    revisions: Sequence[Revision]
    rounds: Sequence[EndedRound]
    read_blob: Callable[[BlobRef], Bytes] | None  # None without a bundle.


def read_final_state(bundle_directory: Path) -> FinalState:
    bundle = Bundle(bundle_directory)
    rounds = []
    for signed in bundle.results:
        report = bundle.read_report(signed.message)
        rounds.append(
            EndedRound(signed.message, report, decode_message(bundle.read_blob(report.record.config), PoolConfig))
        )
    return FinalState([signed.message for signed in bundle.revisions], rounds, bundle.read_blob)


def check_output_directory(directory: Path) -> list[Violation]:
    observations = Observations(read_history(directory / HISTORY_FILE_NAME))
    return check_history(observations, read_final_state(directory / BUNDLE_DIRECTORY_NAME))


def check_history(observations: Observations, state: FinalState) -> list[Violation]:
    profiles = {site.name: site for site in draw_population(observations.start.workload)}
    violations = [Violation("linear_chain", None, message) for message in _check_chain(observations, state.revisions)]
    violations += [Violation("linear_chain", None, message) for message in _check_client_order(observations, state)]
    violations += [
        Violation("site_verification", item.round, f"{item.client}: {item.message}") for item in observations.failures
    ]
    violations += [Violation("refusal", None, message) for message in check_sampled_refusals(state.rounds, profiles)]
    ended_numbers = {ended.result.round_number for ended in state.rounds}
    for number, observed in sorted(observations.rounds.items()):
        if number >= observations.start.first_round and number not in ended_numbers:
            receipt_count = sum(len(site.receipts) for site in observed.sites.values())
            if receipt_count or observed.results:
                message = f"the pool has no result for a round with {receipt_count} receipts"
                violations.append(Violation("durability", number, message))
    for ended in state.rounds:
        number = ended.result.round_number
        observed = observations.rounds[number]
        messages = {
            "durability": _check_durability(observed, ended.report, state),
            "linear_chain": _check_round_result(observed, ended, state.revisions),
            "determinism": _check_accepted_list(ended.report),
            "refusal": _check_verdicts(observed, ended, profiles),
            "quorum": _check_quorum(ended.report),
            "privacy": _check_disclosure(observations, ended.report, state),
            "inclusion": _check_inclusion(observed, ended, profiles),
            "schedule": _check_attendance(observations, ended.report, profiles),
        }
        violations += [Violation(promise, number, message) for promise, items in messages.items() for message in items]
    return violations


def _get_submissions(report: RoundReport) -> dict[str, Submission]:
    return {item.commitment.message.participant: item for item in report.submissions}


def _list_accepted(report: RoundReport) -> list[Submission]:
    return [item for item in report.submissions if item.verdict.refusal is None]


def _check_durability(observed: RoundObservations, report: RoundReport, state: FinalState) -> Iterator[str]:
    """Promise 1: an acknowledged delta is in its round's report, and its bytes still exist."""
    submissions = {hash_message(item.commitment.message): item for item in report.submissions}
    exported = set(list_replayed_blobs(report))
    for name, site in observed.sites.items():
        if len(site.receipts) > 1:
            yield f"{name} holds {len(site.receipts)} different receipts, expected 1"
        for receipt in site.receipts:
            if (submission := submissions.get(receipt.commitment_hash)) is None:
                yield f"{name} has a receipt for commitment {receipt.commitment_hash}, which the report omits"
            elif state.read_blob is not None and submission.commitment.message.payload in exported:
                try:
                    state.read_blob(submission.commitment.message.payload)
                except IntegrityError as error:
                    yield f"the acknowledged payload of {name} is lost: {error}"


def _check_chain(observations: Observations, revisions: Sequence[Revision]) -> Iterator[str]:
    """Promise 2: the revisions are linked, and no client saw any other."""
    hashes = [hash_message(revision) for revision in revisions]
    for number, (revision, parent_hash) in enumerate(zip(revisions, [ZERO_DIGEST, *hashes], strict=False)):
        if (revision.number, revision.parent_hash) != (number, parent_hash):
            yield f"revision {revision.number} has parent {revision.parent_hash}, expected {number} and {parent_hash}"
    seen = {(number, hash_message(revision)) for number, items in observations.revisions.items() for revision in items}
    seen |= {(item.revision, item.revision_hash) for items in observations.held_revisions.values() for item in items}
    for number, revision_hash in sorted(seen - set(enumerate(hashes))):
        yield f"a client saw revision {number} with hash {revision_hash}, which is not in the final chain"


def _check_client_order(observations: Observations, state: FinalState) -> Iterator[str]:
    """Promise 2: no site moves backward, and no node gives a head that is older than a revision already released."""
    for name, events in observations.held_revisions.items():
        for earlier, later in pairwise(sorted(events, key=lambda event: event.time_s)):
            if later.revision < earlier.revision:
                yield f"{name} held revision {later.revision} at {later.time_s} s, after revision {earlier.revision}"
    released_s: dict[int, float] = {}
    for revision in state.revisions[1:]:
        if revision.round_number in observations.rounds:
            released_s[revision.number] = observations.rounds[revision.round_number].ended_s
    for name, reads in observations.head_reads.items():
        for _, ended_s, number in reads:
            released_s[number] = min(ended_s, released_s.get(number, ended_s))
        for started_s, _, number in reads:
            if released_s.get(number + 1, started_s) < started_s - CLOCK_ERROR_S:
                yield f"{name} read head {number} at {started_s} s, after revision {number + 1} was released"


def _check_round_result(observed: RoundObservations, ended: EndedRound, revisions: Sequence[Revision]) -> Iterator[str]:
    """Promise 2: a round has one record and one result, and its revision is in the chain."""
    if other_hashes := observed.record_hashes - {hash_message(ended.report.record)}:
        yield f"clients saw the round records {sorted(other_hashes)}, which differ from the one in the report"
    if any(result != ended.result for result in observed.results):
        yield "clients saw a round result that differs from the final one"
    published = [revision for revision in revisions if revision.round_number == ended.result.round_number]
    if published != ([] if ended.report.revision is None else [ended.report.revision]):
        yield f"the chain has {len(published)} revisions of this round, which are not what its report names"


def _check_accepted_list(report: RoundReport) -> Iterator[str]:
    """Promise 3: the revision names exactly the accepted commitments. Replay checks the weights."""
    commitments = [item.commitment.message for item in _list_accepted(report)]
    expected_hash = get_round_format(report.record.version).records.hash_accepted_commitments(commitments)
    if report.revision is not None and report.revision.accepted_hash != expected_hash:
        yield f"the revision's accepted_hash does not match the {len(commitments)} accepted commitments of the report"
    for name, count in Counter(item.commitment.message.participant for item in report.submissions).items():
        if count > 1:
            yield f"{name} has {count} submissions in the report, expected 1"
    expected = (report.record.parent_revision, hash_message(report.record))
    for commitment in commitments:
        if (commitment.parent_revision, commitment.round_record_hash) != expected:
            yield f"the accepted delta of {commitment.participant} is stale: its parent is {commitment.parent_revision}"


def _check_verdicts(observed: RoundObservations, ended: EndedRound, profiles: dict[str, SiteProfile]) -> Iterator[str]:
    """Promise 4: a verdict is final and has a reason, and nothing forged or misaligned is accepted."""
    for name, submission in _get_submissions(ended.report).items():
        verdict, profile = submission.verdict, profiles.get(name)
        if name in observed.sites and observed.sites[name].verdicts - {verdict}:
            yield f"{name} saw a verdict that differs from the one in the report"
        if verdict.refusal is not None:
            if not verdict.refusal.message:
                yield f"the refusal of {name} has no message"
            continue
        if len(submission.answers) != EXCHANGE_COUNT:
            yield f"{name} was accepted with {len(submission.answers)} audit answers, expected {EXCHANGE_COUNT}"
        limit = ended.config.gates.residual_limit
        if verdict.measurements is None or verdict.measurements.residual > limit:
            yield f"{name} was accepted without a residual within the limit of {limit} (Q16)"
        # A weaker forgery can pass a sampled audit without breaking a promise, and by chance so can some others.
        if profile is not None and _is_default_forger(profile) and not _get_pass_probability(profile, ended):
            yield f"{name} was accepted, but its behavior is {profile.behavior}"


def _is_default_forger(profile: SiteProfile) -> bool:
    return profile.behavior in FORGING_BEHAVIORS and profile.strength is None


def _get_pass_probability(profile: SiteProfile, ended: EndedRound) -> float:
    return compute_pass_probability(profile.behavior, ended.config.audit)


def compute_tail_probability(probabilities: Sequence[float], count: int) -> float:
    """Return the probability that at least `count` independent events with these `probabilities` occur."""
    distribution = np.ones(1)
    for probability in probabilities:
        distribution = np.convolve(distribution, [1 - probability, probability])
    return float(distribution[count:].sum())


def check_sampled_refusals(rounds: Sequence[EndedRound], profiles: dict[str, SiteProfile]) -> Iterator[str]:
    """Promise 4 for the forgeries that pass an audit by chance: no more of them pass than their bound explains."""
    audits: dict[str, list[tuple[float, bool]]] = defaultdict(list)
    for ended in rounds:
        for name, submission in _get_submissions(ended.report).items():
            profile, refusal = profiles.get(name), submission.verdict.refusal
            is_audited = refusal is None or refusal.reason is Reason.AUDIT_FAILED
            if profile is not None and is_audited and _is_default_forger(profile):
                audits[profile.behavior].append((_get_pass_probability(profile, ended), refusal is None))
    for behavior, outcomes in audits.items():
        probabilities, count = [item for item, _ in outcomes], sum(is_accepted for _, is_accepted in outcomes)
        if any(probabilities) and (tail := compute_tail_probability(probabilities, count)) < FALSE_ALARM_PROBABILITY:
            yield (
                f"{count} of {len(outcomes)} audited deltas with the behavior {behavior} were accepted, expected at "
                f"most {sum(probabilities):.2g} on average; the probability of that many is {tail:.1g}"
            )


def _check_quorum(report: RoundReport) -> Iterator[str]:
    """Promise 5."""
    affiliations, quorum = report.affiliations or {}, report.record.quorum
    accepted_names = [item.participant for item in report.submissions if item.is_accepted]
    count = len({affiliations.get(name, name) for name in accepted_names})
    if report.revision is not None and count < quorum:
        yield f"the round published with {count} accepted organizations, but its quorum is {quorum}"
    if report.skip is not None and report.skip.reason is Reason.BELOW_QUORUM and count >= quorum:
        yield f"the round was skipped as below quorum with {count} accepted organizations, but its quorum is {quorum}"


def _check_disclosure(observations: Observations, report: RoundReport, state: FinalState) -> Iterator[str]:
    """Promise 6: one draw for each exchange, and no private row in anything that a site sent."""
    for name, site in observations.rounds[report.record.round_number].sites.items():
        for exchange_index, seeds in site.challenges.items():
            if len(seeds) > 1:
                yield f"{name} received {len(seeds)} different seeds for exchange {exchange_index}, expected 1"
    if state.read_blob is None:
        return
    exported = set(list_replayed_blobs(report))
    submissions = [
        entry for entry in _get_submissions(report).items() if entry[1].commitment.message.payload in exported
    ]
    generator = create_generator(report.record.round_number, "canaries")
    for name, submission in generator.sample(submissions, min(len(submissions), CANARY_SITES_PER_ROUND)):
        for blob in (submission.commitment.message.payload, *submission.answers):
            try:
                data = bytes(state.read_blob(blob))
            except IntegrityError as error:
                yield f"cannot search a blob of {name}: {error}"
                continue
            if any(pattern in data for pattern in observations.canaries.get(name, ())):
                yield f"blob {blob.digest} of {name} contains a row of its private data"


def _check_inclusion(observed: RoundObservations, ended: EndedRound, profiles: dict[str, SiteProfile]) -> Iterator[str]:
    """An honest site that meets every deadline is neither left out nor treated as a forger."""
    submissions = _get_submissions(ended.report)
    budget = compute_round_budget(ended.config)
    for name, site in observed.sites.items():
        if name not in profiles or profiles[name].behavior not in HONEST_BEHAVIORS:
            continue
        if (submission := submissions.get(name)) is None:
            refused_times = [time_s for reason, time_s in site.refusals.values() if reason is Reason.LATE]
            time_s = min([*refused_times, site.get_last_byte_time() or observed.deadline_s])
            if time_s < observed.deadline_s - TIMING_TOLERANCE_S:
                yield f"{name} submitted {observed.deadline_s - time_s:.1f} s before the deadline, but was left out"
        elif (refusal := submission.verdict.refusal) is not None:
            is_timely = refusal.reason in TIMEOUT_REASONS and _has_answered_in_time(site, submission, budget)
            if is_timely or refusal.reason in (*FORGERY_REASONS, Reason.EVALUATION_FAILED):
                yield f"the honest site {name} was refused with {refusal.reason}: {refusal.message}"


def _check_attendance(
    observations: Observations, report: RoundReport, profiles: dict[str, SiteProfile]
) -> Iterator[str]:
    """An honest site that finished the previous round in time asks for this one. Otherwise the run held it back."""
    number, deadline_s = report.record.round_number, report.record.deadline_ms / 1000
    if (previous := observations.rounds.get(number - 1)) is None:
        return
    for name, held_s in previous.held_s.items():
        if profiles[name].behavior not in HONEST_BEHAVIORS or name in observations.rounds[number].record_readers:
            continue
        has_asked = any(held_s <= time_s <= held_s + deadline_s for time_s in observations.round_request_times[name])
        if held_s < previous.ended_s + deadline_s and not has_asked:
            yield f"{name} missed the round: it was idle at {held_s:.1f} s, and did not ask within {deadline_s:g} s"


def _has_answered_in_time(site: SiteRound, submission: Submission, budget: RoundBudget) -> bool:
    """Return whether the site sent the missing answer well within the timeout, counted from its challenges."""
    last_index, used_s = len(submission.answers), 0.0
    for exchange_index in range(last_index + 1):
        received_s = min(site.challenges.get(exchange_index, {}).values(), default=None)
        if received_s is None or (sent_s := site.answers_sent_s.get(exchange_index)) is None:
            return False
        used_s += sent_s - received_s
    return used_s < budget.challenge_timeout_ms / 1000 - TIMING_TOLERANCE_S
