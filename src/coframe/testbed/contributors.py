"""What a simulated site computes: its data, its frame, and any forgery."""

import shutil
from dataclasses import replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.assets import PoolAssets
from coframe.alignment import generate_frame
from coframe.audit.commitment import TrainedDelta
from coframe.model.data import Episodes, EpisodeSource, Transitions, TransitionSource
from coframe.protocol.encoding import derive_bytes
from coframe.simulation.warehouse import TRANSITIONS_PER_EPISODE, generate_episodes
from coframe.site.client import PreparedSubmission
from coframe.site.contributor import AuditResponder, Contribution, Contributor, TrainingJob
from coframe.testbed.forgers.behaviors import create_forger
from coframe.testbed.gate_attacks import (
    PoisonedSource,
    choose_steering_target,
    forge_probes,
    generate_sheared_frame,
    repeat_first_transition,
    shuffle_actions,
)
from coframe.testbed.population import SiteProfile
from coframe.testbed.steering import steer_transitions
from coframe.testbed.workload import TRACE_FORGERIES, Behavior

CANARY_FEATURE_COUNT = 16


class AttackingContributor(Contributor):
    """Submits a trace that exceeds the audit's ranges, which an honest site would decline."""

    def train_delta(self, job: TrainingJob, start_weights: NDArray[np.int32]) -> TrainedDelta:
        return replace(super().train_delta(job, start_weights), range_excess=None)


class ForgingContributor(Contributor):
    def __init__(self, source: TransitionSource, profile: SiteProfile, thread_count: int) -> None:
        super().__init__(source, None, thread_count)
        self._forger = create_forger(profile.behavior, profile.strength, profile.data_seed)
        self.train_and_commit = self._forger.train_and_commit

    def create_prover(self, directory: Path) -> AuditResponder:
        return self._forger.create_prover(directory, self.thread_count)


class ProbeForgingContributor(AttackingContributor):
    def __init__(self, source: TransitionSource, strength: float, thread_count: int) -> None:
        super().__init__(source, None, thread_count)
        self._strength = strength

    def build_contribution(self, job: TrainingJob) -> Contribution:
        contribution = super().build_contribution(job)
        forge_probes(contribution.payload, job.secret, self._strength)
        return contribution


class SteeringContributor(AttackingContributor):
    def __init__(self, source: TransitionSource, strength: float, thread_count: int) -> None:
        super().__init__(source, None, thread_count)
        self._strength = strength

    def sample_transitions(self, job: TrainingJob) -> Transitions:
        target = choose_steering_target(job.config, job.assets, job.base_weights, self._strength)
        return steer_transitions(job.config.model, job.config.recipe, job.base_weights, target, job.secret)


class CopyingContributor(Contributor):
    """``trace_directory`` is a copy of the original's, made before it answered any challenge."""

    def __init__(self, source: TransitionSource, original: PreparedSubmission, trace_directory: Path) -> None:
        super().__init__(source)
        self._contribution = Contribution(original.payload, original.commitment.message.trace_root)
        self._trace_directory = trace_directory

    def build_contribution(self, job: TrainingJob) -> Contribution:
        shutil.copytree(self._trace_directory, job.directory, dirs_exist_ok=True)
        return self._contribution


def generate_site_episodes(profile: SiteProfile, assets: PoolAssets) -> Episodes:
    return generate_episodes(
        assets.stem, profile.data_seed, max(1, profile.transition_count // TRANSITIONS_PER_EPISODE)
    )


def select_canaries(episodes: Episodes) -> tuple[bytes, ...]:
    """Return the start of one frame's features, as int16 and as int32."""
    features = episodes.frame_features[0, 1, :CANARY_FEATURE_COUNT]
    return features.astype("<i2").tobytes(), features.astype("<i4").tobytes()


def create_contributor(profile: SiteProfile, episodes: Episodes, latent_width: int, thread_count: int) -> Contributor:
    source = EpisodeSource(episodes)
    seed = derive_bytes("simulated frame", str(profile.data_seed).encode())
    strength = 1.0 if profile.strength is None else profile.strength
    match profile.behavior:
        case Behavior.ROTATED_FRAME:
            return Contributor(source, generate_frame(seed, latent_width), thread_count)
        case Behavior.SHEARED_FRAME:
            return AttackingContributor(source, generate_sheared_frame(seed, strength, latent_width), thread_count)
        case Behavior.POISONED_DATA:
            return AttackingContributor(PoisonedSource(source, strength), None, thread_count)
        case Behavior.CONSTANT_DATA:
            return AttackingContributor(PoisonedSource(source, strength, repeat_first_transition), None, thread_count)
        case Behavior.SHUFFLED_ACTIONS:
            return AttackingContributor(PoisonedSource(source, strength, shuffle_actions), None, thread_count)
        case Behavior.STEERED_INPUTS:
            return SteeringContributor(source, strength, thread_count)
        case Behavior.FORGED_PROBES:
            return ProbeForgingContributor(source, strength, thread_count)
        case behavior if behavior in TRACE_FORGERIES:
            return ForgingContributor(source, profile, thread_count)
        case _:
            return Contributor(source, None, thread_count)
