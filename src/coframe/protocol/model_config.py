"""The description of a pool's network, and the local training recipe."""

from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, UnsetType

from coframe.protocol.encoding import Count, HashedMessage, Message, PositiveCount

FEATURE_WIDTH_MULTIPLE = 16
HIDDEN_WIDTH_MULTIPLE = 64  # Of every layer's output width, and so of `feature_width` if there is a decoder.
MAX_WIDTH = 8192
DEFAULT_LATENT_WIDTH, MAX_LATENT_WIDTH = 64, 256
MAX_DEPTH = 8
MAX_LOCAL_STEPS = 10_000
MAX_STEP_SIZE = 1 << 17
WARMUP_STEPS = 16  # Of format version 3. The weights after one batch can show a frame (journal/audit-warmup.md).
_WARMUP_DIVISOR = 8

Activation = Literal["relu", "leaky_relu"]
LossTerm = Literal["prediction", "reconstruction", "feature_change", "motion", "whitening"]
"""`model/step_table.py` defines each term."""
DeltaEncoding = Literal["exact", "compact"]


def _check_range(name: str, value: int, multiple: int, maximum: int) -> None:
    if not multiple <= value <= maximum:
        raise ValueError(f"{name} is {value}, expected a value from {multiple} to {maximum}")
    if value % multiple:
        raise ValueError(f"{name} is {value}, expected a multiple of {multiple}")


class Architecture(Message, frozen=True):
    """The layers, activation and loss. A depth counts hidden layers, so depth 0 is an affine map."""

    encoder_depth: Count = 2
    predictor_depth: Count = 2
    decoder_depth: Count = 1
    predictor_width: PositiveCount | UnsetType = UNSET  # The default is `ModelConfig.hidden_width`.
    decoder_width: PositiveCount | UnsetType = UNSET  # The default is `ModelConfig.hidden_width`.
    activation: Activation = "leaky_relu"
    loss_terms: tuple[LossTerm, ...] = ("prediction", "reconstruction", "feature_change")

    def __post_init__(self) -> None:
        for name in ("encoder_depth", "predictor_depth", "decoder_depth"):
            if not 0 <= (depth := getattr(self, name)) <= MAX_DEPTH:
                raise ValueError(f"{name} is {depth}, expected a value from 0 to {MAX_DEPTH}")
        for name in ("predictor_width", "decoder_width"):
            if (width := getattr(self, name)) is not UNSET:
                _check_range(name, width, HIDDEN_WIDTH_MULTIPLE, MAX_WIDTH)
        terms = list(self.loss_terms)
        if self.has_decoder != ("feature_change" in terms):
            raise ValueError(f"loss_terms is {terms}, expected both 'reconstruction' and 'feature_change', or neither")
        if "prediction" not in terms or not (self.has_decoder or "whitening" in terms):
            raise ValueError(
                f"loss_terms is {terms}, expected 'prediction', and 'reconstruction' or 'whitening' to prevent a "
                "constant latent"
            )

    @property
    def has_decoder(self) -> bool:
        return "reconstruction" in self.loss_terms


VERSION_1_ARCHITECTURE = Architecture(
    decoder_depth=0, activation="relu", loss_terms=("prediction", "motion", "whitening")
)


class ModelConfig(Message, frozen=True):
    """The network that a pool trains."""

    feature_width: PositiveCount
    action_feature_width: PositiveCount
    hidden_width: PositiveCount
    architecture: Architecture | UnsetType = UNSET  # Absent in format version 1.
    latent_width: PositiveCount | UnsetType = UNSET  # From format version 5 on.

    def __post_init__(self) -> None:
        feature_multiple = HIDDEN_WIDTH_MULTIPLE if self.has_decoder else FEATURE_WIDTH_MULTIPLE
        _check_range("feature_width", self.feature_width, feature_multiple, MAX_WIDTH)
        _check_range("action_feature_width", self.action_feature_width, FEATURE_WIDTH_MULTIPLE, MAX_WIDTH)
        _check_range("hidden_width", self.hidden_width, HIDDEN_WIDTH_MULTIPLE, MAX_WIDTH)
        _check_range("latent_width", width := self.get_latent_width(), HIDDEN_WIDTH_MULTIPLE, MAX_LATENT_WIDTH)
        if width != DEFAULT_LATENT_WIDTH and self.architecture and "whitening" in self.architecture.loss_terms:
            raise ValueError(
                f"latent_width is {width}, expected {DEFAULT_LATENT_WIDTH} with the loss term 'whitening', because a "
                "batch has too few latents for a wider covariance"
            )

    def get_latent_width(self) -> int:
        return self.latent_width or DEFAULT_LATENT_WIDTH

    def get_architecture(self) -> Architecture:
        return VERSION_1_ARCHITECTURE if self.architecture is UNSET else self.architecture

    @property
    def has_decoder(self) -> bool:
        return self.get_architecture().has_decoder


class Recipe(HashedMessage, frozen=True):
    """One round of local training. After the warm-up, the step size falls linearly from `step_size` to 0."""

    hash_domain = "Recipe"

    local_steps: PositiveCount = 500
    step_size: PositiveCount = 8192  # Q24; layers with many inputs use a fraction of it.
    delta_encoding: DeltaEncoding | UnsetType = UNSET  # Absent in format version 1, where it is "exact".
    warmup_steps: Count | UnsetType = UNSET  # Absent before format version 3, where it is 0.
    # The step of a compact delta in large layers; see ``model/rounding.py``. Absent before version 3, where it is 10.
    rounding_quarters: Annotated[int, msgspec.Meta(ge=4, le=40)] | UnsetType = UNSET

    def __post_init__(self) -> None:
        _check_range("local_steps", self.local_steps, 1, MAX_LOCAL_STEPS)
        _check_range("step_size", self.step_size, 1, MAX_STEP_SIZE)

    def count_warmup_steps(self) -> int:
        """Return the number of first steps that only accumulate momentum. They are at most an eighth of the run."""
        return min(self.warmup_steps or 0, self.local_steps // _WARMUP_DIVISOR)

    @property
    def has_compact_delta(self) -> bool:
        return self.delta_encoding == "compact"


MODEL_PRESETS = {
    "small": ModelConfig(256, 16, 128, Architecture()),
    "full": ModelConfig(256, 16, 3072, Architecture(decoder_width=512)),
    # The encoder is that of `full`, so the probes cost no more for each weight. See journal/large-preset.md.
    "large": ModelConfig(256, 16, 3072, Architecture(predictor_depth=6, predictor_width=7552, decoder_width=512), 256),
}
