"""Tries to rebuild a site's frames, positions and actions from one real audit.

The attacker knows the site's simulator and the weights of every step. In each step it runs fresh episodes of the same
site through those weights, and learns how one example contributes to each disclosed sum.
"""

import tempfile
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.audit.inputs import get_start_weights
from benchmarks.audit.regression import fit_least_squares, fit_network
from coframe.audit.challenge import Challenge
from coframe.audit.commitment import train_and_commit
from coframe.audit.layout import get_steps
from coframe.audit.prover import Prover
from coframe.audit.responder import CommittedRun, Responder
from coframe.audit.trace import Trace
from coframe.model.data import Episodes, EpisodeSource, Transitions
from coframe.model.formats import BIAS_INPUT
from coframe.model.step_table import BATCH_SIZE, MOMENT_SHIFT, MOMENT_TARGET
from coframe.model.trainer import Trainer, train
from coframe.protocol.audit_policy import EXCHANGE_COUNT, AuditPolicy
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.simulation.warehouse import create_stem, generate_raw_episodes
from coframe.testbed.forgers.trainer import Forgery, ForgingTrainer

MODEL, RECIPE, POLICY = MODEL_PRESETS["small"], Recipe(), AuditPolicy()
SETTINGS = ((1, 128), (2, 1024))  # Site seed and episode count: each transition recurs 31 times, or 4 times.
CANDIDATE_SEED_COUNT = 300
SIMULATED_BATCH_COUNT = 64  # In each step.
COMPONENT_COUNT = 43  # Of a frame. Position and action add 5 targets.
POSITION, ACTION = slice(-5, -3), slice(-3, None)


class ReconstructionRow(msgspec.Struct):
    transition_count: int
    seeds: str
    attack: str
    position_r2: float
    action_r2: float
    mean_correlation: float
    max_correlation: float
    share_above_limit: float  # Of frames whose centered correlation exceeds 0.9.


class Logs:
    """Transitions with their ground truth, indexed by transition id."""

    def __init__(self, site_seed: int, episode_count: int, episode_seed: int) -> None:
        raw, stem = generate_raw_episodes(site_seed, episode_count, episode_seed), create_stem(MODEL)
        features = stem.compute_frame_features(raw.frames), stem.compute_action_features(raw.actions)
        self.source = EpisodeSource(Episodes(*features))
        parts = [raw.frames[:, :-1], raw.states[:, :-1, :2], raw.actions]
        self.truth = np.hstack([part.reshape(raw.actions[..., 0].size, -1) for part in parts], dtype=np.float32)


class Scorer:
    """Converts the truth to centered targets, and scores estimates of those against the simulator's prior."""

    def __init__(self, simulated_truth: np.ndarray) -> None:
        self.mean, centered = simulated_truth.mean(axis=0), simulated_truth - simulated_truth.mean(axis=0)
        self.components = np.linalg.eigh(centered[:, :-5].T @ centered[:, :-5])[1][:, -COMPONENT_COUNT:]
        frame_scale = (centered[:, :-5] @ self.components[:, -1]).std()
        self.scales = np.append(np.full(COMPONENT_COUNT, frame_scale), centered[:, -5:].std(axis=0)).astype(np.float32)

    def encode_targets(self, truth: np.ndarray) -> np.ndarray:
        centered = truth - self.mean
        return np.hstack([centered[:, :-5] @ self.components, centered[:, -5:]]) / self.scales

    def score_estimates(self, estimates: np.ndarray, truth: np.ndarray) -> list[float]:
        estimates, centered = estimates * self.scales, truth - self.mean
        scores = [
            1 - np.sum((estimates[:, part] - centered[:, part]) ** 2) / np.sum(centered[:, part] ** 2)
            for part in (POSITION, ACTION)
        ]
        frames = [
            item - item.mean(axis=1, keepdims=True)
            for item in (estimates[:, :-5] @ self.components.T, centered[:, :-5])
        ]
        norms = np.linalg.norm(frames[0], axis=1) * np.linalg.norm(frames[1], axis=1)
        correlations = np.sum(frames[0] * frames[1], axis=1) / np.maximum(norms, 1e-9)
        scores += [correlations.mean(), correlations.max(), np.mean(correlations > 0.9)]
        return [round(float(score), 4) for score in scores]


def compute_contributions(trainer: ForgingTrainer, challenge: Challenge, moment_units: np.ndarray) -> np.ndarray:
    """Return [example, sum]: each example's term in the history cells, then in the strips of `moment_units`."""
    parts = []
    for layer, (rows, columns) in enumerate(zip(challenge.cell_rows, challenge.cell_columns, strict=True)):
        inputs = trainer.gather_operand(trainer.table.matmuls[f"forward{layer}"])[:, rows]
        parts.append(inputs.astype(np.float32) * trainer.tensors[f"gradient{layer}"][:, columns])
    latents = np.pad(trainer.tensors["latent"].astype(np.float32), ((0, 0), (0, 1)), constant_values=BIAS_INPUT)
    parts += [latents * latents[:, unit, None] for unit in moment_units]
    return np.hstack([part.reshape(-1, BATCH_SIZE, part.shape[1]).sum(axis=0) for part in parts])


class Attacker:
    def __init__(self, site_seed: int) -> None:
        logs = Logs(site_seed, 8192, episode_seed=1)
        self.scorer, self.pool = Scorer(logs.truth), logs.source.sample_transitions(len(logs.truth), b"attacker")
        self.targets = self.scorer.encode_targets(logs.truth[self.pool.transition_ids])
        self.generator = np.random.default_rng(0)

    def simulate_examples(
        self, weights: np.ndarray, challenge: Challenge, moment_units: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return the contributions and the targets of SIMULATED_BATCH_COUNT random batches."""
        indices = self.generator.choice(len(self.pool), SIMULATED_BATCH_COUNT * BATCH_SIZE, replace=False)
        batches = Transitions(*(array[indices] for array in vars(self.pool).values()))
        trainer, parts = Forgery().create_trainer(MODEL, Recipe(local_steps=SIMULATED_BATCH_COUNT), weights), []
        for step in range(SIMULATED_BATCH_COUNT):
            trainer.step = step
            trainer.load_batch(batches)
            for operation in trainer.table.operations:
                trainer.run_operation(operation)
            parts.append(compute_contributions(trainer, challenge, moment_units))
        return np.vstack(parts), self.targets[indices]

    def choose_seeds(self, weights: np.ndarray) -> dict[str, bytes]:
        """Return the first seed whose sums explain most, and the one that has the sum with the most dominant term."""
        scores = {}
        for index in range(CANDIDATE_SEED_COUNT):
            seed = derive_bytes("candidate seed", b"%d" % index)
            terms, targets = self.simulate_examples(weights, Challenge(MODEL, RECIPE, POLICY, seed), np.array([], int))
            inputs = (terms - terms.mean(axis=0)) / (terms.std(axis=0) + 1)
            scores[seed] = (np.var(inputs @ fit_least_squares(inputs, targets[:, -5:])), measure_dominance(terms).max())
        return {
            name: max(scores, key=lambda seed: scores[seed][index])
            for index, name in enumerate(["most informative", "most sparse"])
        }


def measure_dominance(terms: np.ndarray) -> np.ndarray:
    """Return for each sum the mean share of its largest term."""
    magnitudes = np.abs(terms).reshape(-1, BATCH_SIZE, terms.shape[1])
    return np.mean(magnitudes.max(axis=1) / (magnitudes.sum(axis=1) + 1), axis=0)


@dataclass
class Disclosure:
    """The values in one transcript that depend on the data. The shares, mixtures and circuit views are uniform."""

    challenge: Challenge
    histories: np.ndarray  # [step, cell]
    moment_steps: np.ndarray
    moment_units: np.ndarray
    moments: np.ndarray  # [strip, position]


def run_audit(transitions: Transitions, first_seed: bytes) -> Disclosure:
    responders: list[Responder] = []

    def create_responder(run: CommittedRun, trace: Trace) -> Responder:
        responders.append(Responder(run, trace))
        return responders[0]

    with tempfile.TemporaryDirectory(prefix="coframe-audit-") as name:
        train_and_commit(
            MODEL, RECIPE, POLICY, get_start_weights("small"), transitions, b"secret", bytes(32), Path(name)
        )
        prover = Prover(Path(name), create_responder=create_responder)
        for index in range(EXCHANGE_COUNT):
            prover.answer(index, derive_bytes("later seed", first_seed, bytes([index])) if index else first_seed)
    responder = responders[0]
    keys, moments = (
        responder.plan.strip_keys["covariance"],
        responder.openings.strips["covariance"] * float(1 << MOMENT_SHIFT),
    )
    units = responder.layout.matmuls["covariance"].get_units(keys)
    moments[np.arange(len(units)), units] += MOMENT_TARGET
    return Disclosure(
        responder.challenge, responder.histories.reshape(RECIPE.local_steps, -1), get_steps(keys), units, moments
    )


def link_batches(estimates: np.ndarray, targets: np.ndarray) -> np.ndarray:
    """Treat the most similar batches as sharing transitions, and mix them in with weights fitted on the truth."""
    directions = estimates / np.linalg.norm(estimates, axis=1, keepdims=True)
    neighbors = np.argsort(-directions @ directions.T, axis=1)[:, :32]  # The first is the batch itself.
    candidates = estimates[neighbors].transpose(0, 2, 1)
    batch_means = targets.reshape(len(estimates), BATCH_SIZE, -1).mean(axis=1)
    return candidates @ np.linalg.lstsq(candidates.reshape(-1, 32), batch_means.ravel())[0]


def attack_audit(attacker: Attacker, logs: Logs, transitions: Transitions, first_seed: bytes) -> dict[str, list[float]]:
    disclosure, scorer = run_audit(transitions, first_seed), attacker.scorer
    cell_count, truth = disclosure.histories.shape[1], logs.truth[transitions.transition_ids]
    records: dict[str, list[np.ndarray]] = {
        name: [] for name in ("linear", "query", "inputs", "means", "largest", "example")
    }
    no_units = np.array([], int)
    sparse_cell = measure_dominance(
        attacker.simulate_examples(get_start_weights("small"), disclosure.challenge, no_units)[0]
    ).argmax()

    def attack_step(trainer: Trainer) -> None:
        is_in_step = disclosure.moment_steps == trainer.step
        terms, targets = attacker.simulate_examples(
            trainer.weights, disclosure.challenge, disclosure.moment_units[is_in_step]
        )
        sums = np.append(disclosure.histories[trainer.step], disclosure.moments[is_in_step])
        mean, scale = terms.mean(axis=0), terms.std(axis=0) + 1000
        inputs, query = (terms - mean) / scale, (sums / BATCH_SIZE - mean) / scale
        records["linear"].append(query @ fit_least_squares(inputs, targets))
        # The network sees compressed sums, and the step.
        batch_inputs = np.vstack([query, inputs.reshape(-1, BATCH_SIZE, len(query)).mean(axis=1)])[:, :cell_count]
        batch_inputs = np.pad(
            np.arcsinh(8 * batch_inputs), ((0, 0), (0, 1)), constant_values=trainer.step / RECIPE.local_steps
        )
        records["query"].append(batch_inputs[:1].astype(np.float32))
        records["inputs"].append(batch_inputs[1:].astype(np.float32))
        batch_targets = targets.reshape(SIMULATED_BATCH_COUNT, BATCH_SIZE, -1)
        records["means"].append(batch_targets.mean(axis=1))
        largest = np.abs(terms[:, sparse_cell]).reshape(-1, BATCH_SIZE).argmax(axis=1)
        records["largest"].append(batch_targets[np.arange(len(largest)), largest])
        true_terms = compute_contributions(trainer, disclosure.challenge, no_units)
        records["example"].append(truth[trainer.step * BATCH_SIZE + np.abs(true_terms[:, sparse_cell]).argmax()])

    Forgery().create_trainer(MODEL, RECIPE, get_start_weights("small")).run(transitions, attack_step)
    linear, query, inputs, means, largest, example = (np.vstack(parts) for parts in records.values())
    targets = scorer.encode_targets(truth)
    batch_estimates = {
        "least squares": linear,
        "learned": fit_network(inputs, means)(query),
        "least squares, linking similar batches": link_batches(linear, targets),
        "bound: exact batch means": targets.reshape(len(linear), BATCH_SIZE, -1).mean(axis=1),
    }
    scores = {
        name: scorer.score_estimates(values.repeat(BATCH_SIZE, axis=0), truth)
        for name, values in batch_estimates.items()
    }
    totals = np.zeros((len(logs.truth), linear.shape[1]))
    np.add.at(totals, transitions.transition_ids, linear.repeat(BATCH_SIZE, axis=0))
    totals = (totals - totals.mean(axis=0))[transitions.transition_ids]
    shrunk = totals * np.sum(totals * targets, axis=0) / np.sum(totals * totals, axis=0)
    scores["least squares, given the secret batch schedule"] = scorer.score_estimates(shrunk, truth)
    prior = np.broadcast_to(largest.mean(axis=0), (len(example), largest.shape[1]))
    scores["largest term's example: without the transcript"] = scorer.score_estimates(prior, example)
    scores["largest term's example: learned"] = scorer.score_estimates(fit_network(inputs, largest)(query), example)
    return scores


def measure_reconstruction(site_seed: int, episode_count: int) -> list[ReconstructionRow]:
    logs, attacker = Logs(site_seed, episode_count, episode_seed=0), Attacker(site_seed)
    transitions = logs.source.sample_transitions(RECIPE.local_steps * BATCH_SIZE, b"site secret")
    middle_weights = train(MODEL, Recipe(local_steps=RECIPE.local_steps // 2), get_start_weights("small"), transitions)
    return [
        ReconstructionRow(len(logs.truth), seed_name, attack, *scores)
        for seed_name, seed in {"random": derive_bytes("random seed"), **attacker.choose_seeds(middle_weights)}.items()
        for attack, scores in attack_audit(attacker, logs, transitions, seed).items()
    ]
