"""Latents wider than the default: the arithmetic at its bounds, and an audited round."""

import numpy as np
import pytest
import scipy.linalg
from msgspec.structs import replace

from coframe.alignment import fold_rotation, generate_frame, get_identity, solve_procrustes
from coframe.alignment.procrustes import (
    ORTHOGONALITY_TOLERANCE,
    compute_orthogonality_error,
    compute_polar_factor,
    get_frame_entry_limit,
)
from coframe.audit.disclosure import DisclosureError
from coframe.formats import get_round_format
from coframe.model.data import EpisodeSource
from coframe.model.formats import MASTER_LIMIT, ShapeError
from coframe.model.layout import get_parameter_count, initialize_weights, split_layers
from coframe.model.network import Network
from coframe.protocol.config_files import ConfigError
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import RoundMetrics
from coframe.protocol.model_config import MODEL_PRESETS, Architecture, ModelConfig, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_open_config, create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import generate_episodes
from coframe.site.disclosure_policy import DisclosurePolicy, check_round_disclosure
from coframe.testbed.audited_site import AuditedSite
from coframe.testbed.gate_attacks import forge_probes, generate_sheared_frame

all_widths = pytest.mark.parametrize("width", [128, 192, 256])


def create_model(width):
    return ModelConfig(64, 16, 64, Architecture(), width)


@all_widths
def test_procrustes_agrees_with_scipy(width):
    generator = np.random.default_rng(width)
    latents = 1024 * generator.normal(size=(512, width))
    reference = latents @ (generate_frame(b"", width) / 2**24) + 100 * generator.normal(size=latents.shape)
    latents, reference = (np.rint(values).astype(np.int16) for values in (latents, reference))
    expected, _ = scipy.linalg.orthogonal_procrustes(latents.astype(float), reference.astype(float))
    assert np.abs(solve_procrustes(latents, reference).rotation / 2**24 - expected).max() < 2e-5


@all_widths
@pytest.mark.parametrize("rank", [0, 1, 40, 100, 256])
def test_polar_factor_of_the_largest_entries_is_orthogonal_and_optimal(width, rank):
    signs = np.random.default_rng(rank).choice([-1, 1], (max(rank, 1), width))
    matrix = signs[np.arange(width) % len(signs)] * (2**60 - 1) * (rank > 0)
    rotation = compute_polar_factor(matrix)
    assert compute_orthogonality_error(rotation) <= ORTHOGONALITY_TOLERANCE
    optimum = np.linalg.svd(matrix.astype(float), compute_uv=False).sum()
    assert (rotation / 2**24 * matrix).sum() >= optimum * (1 - 1e-4)


@all_widths
def test_largest_frame_and_weights_do_not_overflow(width):
    model, limit = create_model(width), get_frame_entry_limit(width)
    frame = np.full((width, width), limit, np.int32)
    folded = fold_rotation(model, np.full(get_parameter_count(model), MASTER_LIMIT, np.int32), frame)
    assert (folded == MASTER_LIMIT).all()
    assert compute_orthogonality_error(frame) == (width * limit**2 + 2**23) >> 24
    latents = np.full((512, width), -32768, np.int16)
    assert solve_procrustes(latents, latents, frame).residual <= 1


@all_widths
def test_folded_model_predicts_the_same_features(width):
    model, generator = create_model(width), np.random.default_rng(0)
    frames, actions = (generator.integers(-1024, 1024, (32, count), np.int16) for count in (64, 16))
    weights = initialize_weights(model, 0)
    split_layers(model, weights)[-1][:] *= 8
    base, folded = (
        Network(model, item) for item in (weights, fold_rotation(model, weights, generate_frame(b"", width)))
    )
    expected, actual = (item.decode(item.predict(item.encode(frames), actions)) for item in (base, folded))
    assert np.abs(actual - expected).max() <= 8 < expected.std() / 20
    with pytest.raises(ShapeError, match=rf"the frame has shape \(64, 64\), expected \({width}, {width}\)"):
        fold_rotation(model, weights, get_identity(64))


@pytest.mark.parametrize(
    ("width", "message"), [(32, "from 64 to 256"), (320, "from 64 to 256"), (100, "multiple of 64")]
)
def test_invalid_width_is_refused(width, message):
    with pytest.raises(ValueError, match=f"latent_width is {width}, expected .*{message}"):
        create_model(width)


def test_whitening_needs_the_default_width():
    with pytest.raises(ValueError, match="expected 64 with the loss term 'whitening'"):
        ModelConfig(64, 16, 64, Architecture(loss_terms=("prediction", "whitening")), 128)


@pytest.mark.parametrize("version", [2, 3, 4])
def test_earlier_format_has_no_latent_width(version):
    config = create_open_config(MODEL_PRESETS["small"], Recipe(), format_version=version)
    with pytest.raises(ConfigError, match=r"model\.latent_width is set"):
        get_round_format(version).check_config(replace(config, model=replace(config.model, latent_width=128)))


def test_default_site_accepts_the_measured_preset_and_declines_a_deeper_autoencoder():
    model = MODEL_PRESETS["large"]
    check_round_disclosure(create_open_config(model, Recipe()), 10, DisclosurePolicy())
    deeper = replace(model, architecture=replace(model.get_architecture(), decoder_depth=2))
    with pytest.raises(DisclosureError, match="decoder_depth is 4, expected at most 3"):
        check_round_disclosure(create_open_config(deeper, Recipe()), 10, DisclosurePolicy())


@pytest.fixture(scope="module")
def definition():
    return create_pool_definition(
        create_model(128),
        Recipe(32),
        RoundPolicy(quorum=1),
        1,
        cache_directory=get_cache_directory(),
        require_improvement=False,
    )


def test_round_publishes_metrics_that_decode(definition):
    federation = Federation(definition, seed=1)
    site = TrainingSite(EpisodeSource(generate_episodes(federation.assets.stem, 1, 128)))
    metrics = federation.run_round([site]).metrics
    assert len(decode_message(encode_message(metrics), RoundMetrics).to_base.matrix) == 2 * 128**2


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        ({}, None),
        ({"frame": generate_frame(b"", 128)}, None),
        ({"frame": generate_sheared_frame(b"", 0.001, 128)}, Reason.INVALID_FRAME),
        ({"tamper": lambda payload: forge_probes(payload, b"")}, Reason.PROBE_MISMATCH),
    ],
    ids=["honest", "rotated", "sheared", "forged_probes"],
)
def test_audited_delta_gets_its_verdict(definition, options, reason):
    context = Federation(definition, seed=1).open_round()
    site = AuditedSite(EpisodeSource(generate_episodes(context.assets.stem, 1, 128)), **options)
    refusal = context.evaluate_submission(*site.prepare_submission(context, b"seed"), None).refusal
    assert (refusal and refusal.reason) == reason
