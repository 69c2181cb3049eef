"""Each check of the frozen verifier refuses its forgery. Release 0.2.0, the last with a prover, writes them."""

import pickle

from coframe.audit.transcript import AuditError
from coframe.formats.version1.verifier import verify_transcript
from coframe.model.layout import initialize_weights, split_layers
from coframe.model.step_table import STEM_NAMES, build_step_table
from coframe.protocol.audit_policy import Version1AuditPolicy
from coframe.protocol.encoding import encode_message
from coframe.protocol.model_config import Recipe
from tests.audit.runs import CONTEXT, SECRET, VERSION_1_MODEL, derive_seeds, generate_transitions
from tests.release.previous_release import run_release

STEP_COUNT, SEEDS = 6, derive_seeds("version 1")
START_WEIGHTS = initialize_weights(VERSION_1_MODEL, 1)
# The forgery's class and arguments, the field of the step summaries that it falsifies, and the check that must fail.
CASES = [
    ("Forgery", {}, None, None),
    ("ReplacedDelta", {"scale": 1.1}, None, "delta"),
    ("ShiftedStripCells", {"layer": 5, "reach": 4.0}, None, "strip range"),
    ("ShiftedStripCells", {"layer": 5, "cell_count": 129, "reach": 0.3, "step_fraction": 0.0}, None, "weight"),
    ("OversizedFrame", {"magnitude": 2049}, None, "circuit"),
    ("HighBitFlip", {"name": "backward2"}, None, "circuit"),
    *(("OmittedLossTerm", {"term": term}, None, "moment") for term in ("variance", "covariance", "mean")),
    *(
        ("ScaledTensor", {"name": name}, None, "output" if spec.is_accumulator else "circuit")
        for name, spec in build_step_table(VERSION_1_MODEL).tensors.items()
        if name not in STEM_NAMES
    ),
    ("Forgery", {}, "gradients", "gradient"),
    ("Forgery", {}, "mixtures", "input"),
]
FORGER_PROGRAM = """
import pathlib, pickle, sys
from coframe.audit.summaries import StepSummaries
from coframe.model.data import Transitions
from coframe.protocol.audit_policy import VERSION_1_AUDIT_POLICY
from coframe.protocol.encoding import decode_message
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.testbed.forgers import delta_forgeries, operation_forgeries, trainer
from coframe.testbed.forgers.behaviors import Forger

directory, add_step = pathlib.Path(sys.argv[1]), StepSummaries.add_step
cases, model, step_count, weights, arrays, secret, context, seeds = pickle.loads((directory / "input").read_bytes())
forgery_types = vars(delta_forgeries) | vars(operation_forgeries) | vars(trainer)
training = decode_message(model, ModelConfig), Recipe(step_count), VERSION_1_AUDIT_POLICY, weights, Transitions(*arrays)
for index, (type_name, arguments, field, _) in enumerate(cases):
    def add_false_step(summaries, step, tensors):
        add_step(summaries, step, tensors)
        getattr(summaries, field)[step] ^= 1  # The optimizer ignores this bit of a gradient.

    StepSummaries.add_step = add_false_step if field else add_step
    forger = Forger(forgery_types[type_name](**arguments))
    trained = forger.train_and_commit(*training, secret, context, directory / f"trace-{index}", 1)
    prover = forger.create_prover(directory / f"trace-{index}")
    answers = [bytes(prover.answer(exchange_index, seed)) for exchange_index, seed in enumerate(seeds)]
    (directory / f"transcript-{index}").write_bytes(pickle.dumps((trained.delta, trained.trace_root, answers)))
"""


def get_failed_check(transcript_path):
    delta, trace_root, answers = pickle.loads(transcript_path.read_bytes())
    claim = split_layers(VERSION_1_MODEL, START_WEIGHTS), delta, trace_root, CONTEXT
    try:
        verify_transcript(VERSION_1_MODEL, Recipe(STEP_COUNT), Version1AuditPolicy(), *claim, SEEDS, answers)
    except AuditError as error:
        return error.check
    return None


async def test_each_forgery_fails_its_check(tmp_path):
    transitions = generate_transitions(VERSION_1_MODEL, STEP_COUNT)
    arrays = transitions.current, transitions.next, transitions.actions, transitions.transition_ids
    inputs = CASES, encode_message(VERSION_1_MODEL), STEP_COUNT, START_WEIGHTS, arrays, SECRET, CONTEXT, SEEDS
    (tmp_path / "input").write_bytes(pickle.dumps(inputs))
    await run_release("0.2.0", "-c", FORGER_PROGRAM, tmp_path)
    results = [(*case[:-1], get_failed_check(tmp_path / f"transcript-{index}")) for index, case in enumerate(CASES)]
    assert results == CASES
