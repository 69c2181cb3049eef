"""Predicts the pool's verdict by running its gates on the public data."""

from coframe.formats import get_round_format
from coframe.protocol.encoding import Bytes, derive_bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.gate_config import Q16_ONE, GateConfig, GateHistory, Measurements
from coframe.protocol.rounds import Refusal
from coframe.site.contributor import TrainingJob

# The pool draws another validation sample, so a delta that is just inside a limit here can be refused there.
WARNING_FRACTION = 0.75


def predict_refusal(job: TrainingJob, payload: Bytes) -> Refusal | None:
    rules = get_round_format(job.config.version).combining
    seed = derive_bytes("local gates", job.context)
    gates = rules.gates_type(job.config, job.assets, job.base_weights, seed, GateHistory())
    parsed = rules.parse_payload(job.config.model, payload, job.config.recipe)
    try:
        verdict = gates.check_delta(parsed, gates.compute_start_layers(parsed)).verdict
    except RefusalError as error:
        return Refusal(error.reason, error.message)
    if verdict.refusal is not None or verdict.measurements is None:
        return verdict.refusal
    return find_near_limit(job.config.gates, verdict.measurements)


def find_near_limit(limits: GateConfig, measurements: Measurements) -> Refusal | None:
    """Check the measurements that depend on the validation sample."""
    for horizon, increase, limit in (
        (1, measurements.one_step_increase, limits.one_step.limit),
        (5, measurements.five_step_increase, limits.five_step.limit),
    ):
        if increase is not None and increase > WARNING_FRACTION * limit:
            message = (
                f"the increase of the {horizon}-step validation ratio is {increase / Q16_ONE:.4f}, "
                f"close to the limit of {limit / Q16_ONE:.4f}"
            )
            return Refusal(Reason.VALIDATION_LIMIT, message)
    return None
