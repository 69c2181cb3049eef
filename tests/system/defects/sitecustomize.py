"""Breaks the nodes or the sites on purpose. Python imports this module in each process that has it on its path."""

import os
import secrets
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from secret_patches import PatchingFinder


def wrap_attribute(owner: Any, name: str, wrapper: Callable[..., Any]) -> None:
    """Replace an attribute with a function that calls ``wrapper`` with the original as its first argument."""
    original = getattr(owner, name)
    setattr(owner, name, lambda *arguments, **keywords: wrapper(original, *arguments, **keywords))


def drop_saved_delta() -> None:
    from coframe.node.rounds.slot_table import SlotTable

    async def omit_first(original: Any, table: SlotTable) -> Any:
        return (await original(table))[1:]

    wrap_attribute(SlotTable, "read_sealed_submissions", omit_first)


def sign_second_revision() -> None:
    from msgspec.structs import replace

    from coframe.node.api.signature_cache import SignatureCache
    from coframe.protocol.rounds import Revision

    def replace_once(message: Any) -> Any:
        if isinstance(message, Revision) and message.number == 1:
            with suppress(FileExistsError):  # Once among all API workers of the node.
                os.mkdir(f"{sys.argv[1]}.forked")
                return replace(message, accepted_hash="1" * 64)
        return message

    def sign_fork_once(original: Any, cache: SignatureCache, messages: Any) -> Any:
        return original(cache, list(map(replace_once, messages)))

    wrap_attribute(SignatureCache, "list_signed", sign_fork_once)


def combine_with_other_weights() -> None:
    from coframe.aggregation.context import RoundContext

    def count_twice(original: Any, context: RoundContext, stripe: Any, exports: Any, accepted: Any, *rest: Any) -> Any:
        return original(context, stripe, exports, [*accepted, *accepted], *rest)

    wrap_attribute(RoundContext, "combine_stripe", count_twice)


def skip_audit() -> None:
    from coframe.aggregation import delta_audit

    wrap_attribute(delta_audit.DeltaAudit, "verify_answers", lambda *_arguments, **_keywords: None)


def fail_every_audit() -> None:
    from coframe.aggregation import delta_audit
    from coframe.protocol.errors import Reason, RefusalError

    def refuse_transcript(*_arguments: Any, **_keywords: Any) -> None:
        raise RefusalError(Reason.AUDIT_FAILED, "the transcript was not read")

    wrap_attribute(delta_audit.DeltaAudit, "verify_answers", refuse_transcript)


def raise_in_one_evaluation() -> None:
    from coframe.aggregation.context import RoundContext

    def evaluate_or_raise(original: Any, context: RoundContext, commitment: Any, *arguments: Any) -> Any:
        if commitment.participant.endswith("0000"):
            raise ZeroDivisionError
        return original(context, commitment, *arguments)

    wrap_attribute(RoundContext, "evaluate_submission", evaluate_or_raise)


def skip_cross_check() -> None:
    """Node 0 records its verdicts at once, and the other nodes trust them."""
    from msgspec import UNSET

    from coframe.node.rounds.cross_check import CrossCheck

    def record_at_once(_original: Any, check: Any, result: Any) -> None:
        if check._node_index == 0 and not result.is_recording:
            check._start_recording(result, UNSET)

    wrap_attribute(CrossCheck, "_advance_result", record_at_once)
    wrap_attribute(CrossCheck, "_is_attested", lambda *_: True)


def adopt_first_region_result() -> None:
    """Every node signs the result of node 0 in place of computing its own."""
    from coframe.node.rounds.reducer import Plan
    from coframe.node.rounds.result_builder import RESULT_PATH, ResultBuilder, ResultReply

    async def adopt_ending(original: Any, builder: Any, plan: Any) -> Any:
        if builder._runtime.settings.node_index == 0:
            return await original(builder, plan)
        first_plan = Plan(plan.round_number, (0,), plan.key_version)
        reply = await builder._reducer._control.call(0, RESULT_PATH, ResultReply, first_plan)
        return reply.ending.remove_signatures(), True

    wrap_attribute(ResultBuilder, "_compute_ending", adopt_ending)


def count_deltas_twice_for_quorum() -> None:
    from coframe.node.rounds import result_builder

    wrap_attribute(
        result_builder, "find_quorum_shortfall", lambda original, items, quorum: original([*items] * 2, quorum)
    )


def draw_new_challenges() -> None:
    from coframe.node.api import slots

    wrap_attribute(slots, "compute_seed", lambda *_: secrets.token_bytes(32))


def upload_private_features() -> None:
    from coframe.site.contributor import Contributor

    def append_features(original: Any, contributor: Any, job: Any) -> Any:
        contribution = original(contributor, job)
        features = contributor.source.episodes.frame_features[0].tobytes()
        contribution.payload[-len(features) :] = features
        return contribution

    wrap_attribute(Contributor, "build_contribution", append_features)


sys.meta_path.insert(0, PatchingFinder)  # This module hides the sitecustomize of tests/fixed_secrets.
globals()[os.environ["COFRAME_TEST_DEFECT"]]()
