"""The gate limits, and what the gates measure. ``docs/formats/aggregation.md`` specifies the arithmetic."""

import math
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, UnsetType

from coframe.protocol.encoding import MAX_INTEGER, Count, Digest, Message, PositiveCount
from coframe.protocol.members import Affiliation, MemberName
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH, MAX_LATENT_WIDTH
from coframe.protocol.site_shares import SiteShares

Q16_ONE = 1 << 16
Q24_ONE = 1 << 24
FULL_WEIGHT = 256
SKETCH_LENGTH = 1024
EFFECT_SKETCH_LENGTH = 256  # Version 3 appends this many values, for the change of the validation errors.
MAX_COALITION_SHARE = FULL_WEIGHT * 3 // 4  # A delta to which the spectral filter leaves more is not in its group.
DEFAULT_STEADY_SHARE_LIMIT = 256  # Larger pools leak less, and would pay more; see journal/steady-shares.md.
MIN_ACTION_GAP = 0.05  # Shuffled actions raise the ratio of a model that uses them by at least this.

SignedQ16 = Annotated[int, msgspec.Meta(ge=-MAX_INTEGER, le=MAX_INTEGER)]
FractionQ16 = Annotated[int, msgspec.Meta(ge=0, le=Q16_ONE)]
ScaleQ16 = Annotated[int, msgspec.Meta(ge=Q16_ONE // 64, le=Q16_ONE)]
SampleCount = Annotated[int, msgspec.Meta(ge=1, le=8192)]
Weight = Annotated[int, msgspec.Meta(ge=0, le=FULL_WEIGHT)]
Sketch = Annotated[bytes, msgspec.Meta(min_length=SKETCH_LENGTH, max_length=SKETCH_LENGTH + EFFECT_SKETCH_LENGTH)]
"""A random int8 projection of a delta. It is as confidential as the delta, so no report holds it."""

Objection = Literal["worse_than_best", "worse_than_lowest"]
"""Version 6. A site's held-out error of the base far exceeds that of the best revision, or else its lowest so far."""
Vote = bool | Objection
VOTE_ORDER: tuple[Vote, ...] = ("worse_than_best", "worse_than_lowest", False, True)


class IncreaseGate(Message, frozen=True):
    """Bounds on one Q16 measurement of a delta, of which larger values are worse."""

    full_weight_limit: SignedQ16 = MAX_INTEGER
    halving_width: PositiveCount = MAX_INTEGER  # The weight halves for each such excess over ``full_weight_limit``.
    limit: SignedQ16 = MAX_INTEGER  # Above this, the delta is refused.
    # Version 2. The weight falls as 1 / (1 + excess / halving_width), which bounds weight times harm, and leaves a
    # useful weight to a site with unusual data.
    is_reciprocal: bool | UnsetType = UNSET


class ReviewPolicy(Message, frozen=True):
    """What a sealed round changes in the next one's gates."""

    free_penalty: Count = Q16_ONE // 4  # Q16. The weight halves for each 1.0 of penalty above this.
    max_penalty: Count = 8 * Q16_ONE  # Q16. 0 turns the penalties off.
    recovery: Count = Q16_ONE // 8  # Q16. The most that a penalty falls in one round.
    # Q16. Two deltas count as copies in proportion as their excess cosine rises from the first value to the second.
    min_similarity: FractionQ16 = Q16_ONE * 3 // 16
    full_similarity: FractionQ16 = Q16_ONE // 2
    # The weight is proportional to the gain, up to this Q16 multiple of the typical gain. A larger multiple favors a
    # coalition that trains on the validation set; see journal/gates-version-2.md.
    full_weight_gain: Annotated[int, msgspec.Meta(ge=0, le=16 * Q16_ONE)] = Q16_ONE // 4
    no_gain_weight: Weight = FULL_WEIGHT // 4  # The lower end of that range. FULL_WEIGHT ignores the gain.
    clips_to_median: bool = True  # False gains nothing, and exists as the control in journal/gates-version-2.md.

    def __post_init__(self) -> None:
        if self.min_similarity >= self.full_similarity:
            raise ValueError(f"min_similarity is {self.min_similarity}, expected less than {self.full_similarity}")


class CoalitionPolicy(Message, frozen=True):
    """The spectral filter, which finds a group of deltas that together shift the round's mean."""

    # Q16, in squared clip norms. The deltas' largest variance along one direction, beyond which a group is named.
    variance_limit: FractionQ16 = Q16_ONE // 64
    # Q16. The largest penalty for membership of that group alone. A value of 3 also stops a coalition that
    # only slows the pool. It is off because honest sites with one view form such a group too. Turn it on if nothing
    # that the named sites share explains it; see journal/coalition-penalties.md.
    max_penalty: Count = 0


class GateConfig(Message, frozen=True):
    """Limits and the combining rule, fixed when the pool is calibrated. The defaults set no limit."""

    residual_limit: Count = MAX_INTEGER  # Q16
    clip_norm: PositiveCount = MAX_INTEGER  # Q24
    one_step: IncreaseGate = IncreaseGate()
    five_step: IncreaseGate = IncreaseGate()
    growth: IncreaseGate = IncreaseGate()
    shrinkage: IncreaseGate = IncreaseGate()
    regression_limit: Count = MAX_INTEGER  # Q16; a result that is this much worse than the best revision is skipped.
    max_halving_count: Annotated[int, msgspec.Meta(ge=0, le=8)] = 2  # Of an update whose result is worse than its base.
    # Validation applies a fraction of the clipped delta, drawn from this range for each delta. The range covers the
    # share that a hostile minority can have in the average; see journal/combining-rule.md.
    min_validation_scale: ScaleQ16 = Q16_ONE * 3 // 16
    max_validation_scale: ScaleQ16 = Q16_ONE // 2
    validation_count: SampleCount = 256  # Transitions behind the 1-step ratio.
    rollout_count: SampleCount = 96  # How many of them are continued for the 5-step ratio.
    contribution_shift: Annotated[int, msgspec.Meta(ge=0, le=16)] = 6  # A partial sum counts 2**shift Q24 units.
    # Q16. A round with little total weight uses less. At 2, overshoots no longer decay; see journal/outer-step.md.
    outer_rate: Annotated[int, msgspec.Meta(ge=1, le=2 * Q16_ONE)] = Q16_ONE * 3 // 2
    weight_decay: FractionQ16 = Q16_ONE // 48
    full_rate_revisions: PositiveCount = 16  # Up to version 4, the outer rate is scaled by min(1, this / age).
    update_bits: Annotated[int, msgspec.Meta(ge=2, le=16)] = 4  # About this many for each weight of the update.
    # False averages unaligned deltas. It gains nothing and exists as the control in plots; see journal/alignment.md.
    is_aligned: bool = True
    # Version 2 adds the next four fields.
    # Alignment prefers the declared frame, with 2**-shift of the probe latents' energy. UNSET means no preference.
    frame_prior_shift: Annotated[int, msgspec.Meta(ge=0, le=32)] | UnsetType = UNSET
    result_sample_factor: Annotated[int, msgspec.Meta(ge=1, le=4)] | UnsetType = UNSET  # Of both counts; UNSET means 2.
    checked_probe_count: SampleCount | UnsetType = UNSET  # Only in version 2: the embeddings that are recomputed.
    review: ReviewPolicy | UnsetType = UNSET  # UNSET keeps no history: no penalties, and no remedy for a regression.
    # Version 3 adds the remaining fields.
    momentum: Annotated[int, msgspec.Meta(ge=0, le=Q16_ONE * 3 // 4)] | UnsetType = UNSET  # Of the previous update.
    contraction: IncreaseGate | UnsetType = UNSET
    coalitions: CoalitionPolicy | UnsetType = UNSET  # Version 5 ignores it.
    # Version 5. Shares are steady in rounds with fewer accepted deltas. UNSET stands for DEFAULT_STEADY_SHARE_LIMIT.
    steady_share_limit: Annotated[int, msgspec.Meta(ge=0, le=1024)] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if self.min_validation_scale > self.max_validation_scale:
            raise ValueError(
                f"min_validation_scale is {self.min_validation_scale}, expected at most {self.max_validation_scale}"
            )


class Measurements(Message, frozen=True):
    """What alignment and the gates measured on one delta."""

    rotation_cosine: SignedQ16  # Mean cosine of the angles of the rotation into the parent's frame.
    residual: Count  # Q16
    norm: Count  # Q24 Euclidean norm of the aligned delta, before the clip.
    clip: FractionQ16  # The factor that brings the norm down to ``GateConfig.clip_norm``.
    one_step_increase: SignedQ16 | None = None  # At a quarter of the delta; None if refused before validation.
    five_step_increase: SignedQ16 | None = None
    weight: Weight = 0  # At least 1 exactly if the delta is accepted.
    checksum: Count = 0  # Linear checksum of the contribution to the partial sum, modulo 2**32.
    growth: Count = 0  # Q16 relative increase in the length of the layers that the clipped delta lengthens.
    shrinkage: SignedQ16 | None = None  # Relative decrease of the latents' length, at a quarter of the delta.
    # Version 2. The factor in ``weight`` that comes from the site's penalty in the round's record.
    reputation: Weight | UnsetType = UNSET
    gain: SignedQ16 | UnsetType = UNSET  # Version 2. First-order decrease of the ratios, at a quarter of the delta.
    contraction: Count | UnsetType = UNSET  # Version 3. As ``growth``, for the layers that the delta shortens.
    effect: Count | UnsetType = UNSET  # Version 3. Q16 second-order increase of the ratios, at a quarter of the delta.
    # Version 5. ``weight`` is the smallest of these two and ``reputation``.
    gate_weight: Weight | UnsetType = UNSET
    steady_weight: Weight | UnsetType = UNSET
    approves_base: Vote | UnsetType = UNSET  # Version 5. That of the commitment.
    affiliation: Affiliation | UnsetType = UNSET  # Version 5. ``weight`` has been divided by its site count.

    @property
    def earned_weight(self) -> int:
        """The weight without the limit that keeps a site's share steady, which is no fault of the delta."""
        return self.weight if self.gate_weight is UNSET else min(self.gate_weight, self.reputation or FULL_WEIGHT)

    @property
    def rotation_degrees(self) -> float:
        return convert_cosine_to_degrees(self.rotation_cosine)


class Ratios(Message, frozen=True):
    """Q16 prediction errors, divided by the error of predicting no change.

    They are errors of the stem features if the model has a decoder, and otherwise of the latents.
    """

    one_step: Count
    five_step: Count
    shuffled: Count | UnsetType = UNSET  # Version 2. The 1-step ratio with the actions of other transitions.

    @property
    def total(self) -> int:
        return self.one_step + self.five_step


class FrameChange(Message, frozen=True):
    """The rotation that takes a revision's latents into the frame of an earlier revision."""

    cosine: SignedQ16  # Mean cosine of its angles.
    residual: Count  # Q16; the part of the change that no rotation explains.
    # Square, of the latent's width: little-endian int16, Q14.
    matrix: Annotated[bytes, msgspec.Meta(min_length=2 * DEFAULT_LATENT_WIDTH**2, max_length=2 * MAX_LATENT_WIDTH**2)]

    @property
    def degrees(self) -> float:
        return convert_cosine_to_degrees(self.cosine)


class UpdateEffect(Message, frozen=True):
    """The change that a round's update makes to the errors on the gates' validation sample."""

    energy: Count  # Q16 second-order increase of the ratios.
    sketch: Annotated[bytes, msgspec.Meta(min_length=EFFECT_SKETCH_LENGTH, max_length=EFFECT_SKETCH_LENGTH)]


class RoundMetrics(Message, frozen=True):
    """What the revision function measured on the combined result. All ratios use the round's validation sample."""

    ratios: Ratios
    base_ratios: Ratios
    best_ratios: Ratios
    total_weight: Count
    update_norm: Count  # Q24
    latent_rms: Count  # Q16, on the probes. Ratios do not show a collapse of the latent's scale; this does.
    to_base: FrameChange
    to_genesis: FrameChange
    halving_count: Count = 0  # How often the update was halved because the result was worse than the base.
    # Version 2. The larger increase of a ratio over the best revision's, less twice its standard error. Q16.
    regression: SignedQ16 | UnsetType = UNSET
    is_withheld: bool | UnsetType = UNSET  # Version 4. True if the sample is of withheld episodes, and otherwise UNSET.
    # Version 5 adds the remaining fields.
    update_effect: UpdateEffect | UnsetType = UNSET
    base_regression: SignedQ16 | UnsetType = UNSET  # As ``regression``, of the base revision.
    # The result is published, but an increase of a ratio plus twice its standard error exceeds the regression limit.
    is_inconclusive: Literal[True] | UnsetType = UNSET
    is_base_approved: bool | UnsetType = UNSET  # The sites' vote; UNSET if too few voted.
    # The digest of the validation episodes, if the vote overruled them. The base then stands for the best revision.
    stale_episodes: Digest | UnsetType = UNSET
    previous_sketch: Sketch | UnsetType = UNSET  # Version 5. Of the record's ``previous_update``, which is public.
    objection: Objection | UnsetType = UNSET  # Version 6. The strongest one that enough sites share.

    @property
    def improves_on_best(self) -> bool:
        """From version 2, a gain at one horizon does not offset a significant loss at the other."""
        return self.ratios.total <= self.best_ratios.total and (self.regression or 0) <= 0


class GateMedians(Message, frozen=True):
    """The medians of a round's accepted deltas, for each ``IncreaseGate`` of the configuration. Q16, at least 0."""

    one_step: Count = 0
    five_step: Count = 0
    growth: Count = 0
    shrinkage: Count = 0
    contraction: Count = 0


class EffectLimit(Message, frozen=True):
    """A delta's weight is at most the full weight times ``value``, divided by its effect."""

    value: PositiveCount  # Q16
    round_count: PositiveCount  # The reviewed rounds until it expires.


class GateHistory(Message, frozen=True):
    """What the gates carry from one round to the next. The round's record pins it."""

    penalties: dict[MemberName, PositiveCount] = msgspec.field(default_factory=dict)  # Q16. Most sites have none.
    reverts_to_best: bool = False  # The round starts from the best revision, because the head is worse.
    rate_halving_count: Annotated[int, msgspec.Meta(ge=0, le=8)] = 0  # Of the outer rate, after regressions.
    median_norm: PositiveCount = MAX_INTEGER  # Q24, of the latest reviewed round. Longer deltas are clipped to it.
    # Q16. The median gain of that round, or 0 if most deltas had none. Then no delta loses weight for lack of gain.
    typical_gain: Count = 1
    medians: GateMedians | UnsetType = UNSET  # Version 3. Of the latest reviewed round.
    # Versions 3 and 4. Reverts since the latest new best revision, and then rounds without one. UNSET stands for 0.
    revert_count: PositiveCount | UnsetType = UNSET
    # Version 3. The recent evidence that updates overshoot, which scales a coalition's penalties. UNSET stands for 0.
    instability: Annotated[int, msgspec.Meta(ge=1, le=Q16_ONE)] | UnsetType = UNSET
    effect_limit: EffectLimit | UnsetType = UNSET  # Version 3. Present for some rounds after an oscillation.
    stale_episodes: Digest | UnsetType = UNSET  # Version 5. The newest ``RoundMetrics.stale_episodes``.
    typical_effect: Count | UnsetType = UNSET  # Version 5. Q16: the median effect of the latest reviewed round.
    shares: SiteShares | UnsetType = UNSET  # Version 5. Like ``penalties``, it is absent from the signed record.


class Comparison(Message, frozen=True):
    """How an accepted delta relates to the others of its sealed round."""

    multiplicity: Count | UnsetType = UNSET  # Versions 2 to 4. Q16: the deltas that point in its direction.
    # Version 3 adds the next three fields. Version 5 keeps the first.
    agreement: SignedQ16 | UnsetType = UNSET  # The median of its cosines with the round's deltas.
    filtered_share: Weight | UnsetType = UNSET  # The part of its weight that the spectral filter leaves; Q8.
    effect_share: Weight | UnsetType = UNSET  # The same for the filter on the deltas' effects.
    # Version 5 adds the remaining fields.
    overshoot: SignedQ16 | UnsetType = UNSET  # Twice the product of its effect with that of the update.
    reversal: SignedQ16 | UnsetType = UNSET  # Its cosine with the previous update, negated.
    evidence: Count | UnsetType = UNSET  # Q16. The penalty that this delta earns, in a round with enough deltas.


class RoundReview(Message, frozen=True):
    """The part of a version 2 report that follows from all verdicts together. It changes no weight of its round."""

    comparisons: dict[MemberName, Comparison]  # Empty if too few deltas were accepted.
    history: GateHistory  # For the next round's record.
    # Version 3. Q16: the value that ``CoalitionPolicy.variance_limit`` bounds, before the filter.
    top_variance: SignedQ16 | UnsetType = UNSET
    # Version 5. The weights with which the sites' reference deltas counted. A round omits the reference of a site that
    # is not on its roster, and one that the nodes cannot read.
    fill_weights: dict[MemberName, Weight] | UnsetType = UNSET
    omitted_sites: tuple[MemberName, ...] | UnsetType = UNSET

    def list_coalition(self) -> list[str]:
        """Return the sites whose evidence halves their weight, or before version 5 the spectral filter's group.

        Honest effects vary widely, so the filter on them counts only in an unstable round.
        """
        return sorted(
            site
            for site, comparison in self.comparisons.items()
            for shares in [(comparison.filtered_share, comparison.effect_share if self.history.instability else UNSET)]
            if (comparison.evidence or 0) >= Q16_ONE
            or any(share is not UNSET and share <= MAX_COALITION_SHARE for share in shares)
        )


def convert_cosine_to_degrees(cosine: int) -> float:
    """Return the angle of a Q16 mean cosine. It is the RMS angle for a small rotation, and 90 for a random one."""
    return math.degrees(math.acos(max(-1.0, min(1.0, cosine / Q16_ONE))))
