"""What a site would disclose. It works while the daemon runs, and sends nothing but read requests."""

import secrets
import shutil
import tempfile
import time
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from coframe.aggregation.payload import get_delta_offset
from coframe.audit.disclosure import DisclosureError, describe_disclosure
from coframe.client.pool_cache import PoolCache, RoundTerms, fetch_next_base
from coframe.client.transport import PoolClient
from coframe.datasets import LogError, LogSource
from coframe.datasets.episode_keys import compute_prefix_key
from coframe.formats import get_round_format
from coframe.formats.growth import fit_assets
from coframe.model.frame_encoder import EncoderError
from coframe.model.layout import get_parameter_count
from coframe.model.stem import Stem
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.api import DeltaReader, RoundStatus
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.error_reports import MAX_REPORT_SIZE, MAX_SCORE_COUNT
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.readers import ReaderHistory
from coframe.protocol.rounds import Commitment, derive_trace_context
from coframe.site.contributor import TrainingJob
from coframe.site.declaration import pin_disclosure_policy
from coframe.site.disclosure_policy import (
    DisclosurePolicy,
    check_submission,
    check_submission_rate,
    get_required_transition_count,
)
from coframe.site.log_contributor import LogContributor
from coframe.site.manifest import read_manifest
from coframe.site.payload_file import PAYLOAD_FILE_NAME
from coframe.site.readers import check_readers, describe_reader_changes, fetch_reader_history, save_reader_history
from coframe.site.settings import SiteSettings
from coframe.site.site_inputs import CACHE_DIRECTORY_NAME
from coframe.site.site_logs import SiteLogs
from coframe.site.state import read_state
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE, create_directory, write_file_atomically

MAX_TRACE_AGE_S = 24 * 3600


@dataclass(frozen=True)
class DisclosedItem:
    name: str
    max_bytes: int
    content: str


@dataclass(frozen=True)
class DisclosedCount:
    name: str
    maximum: int
    limit: int | None


@dataclass(frozen=True)
class DisclosureReport:
    items: list[DisclosedItem]
    counts: list[DisclosedCount]  # What the three audit answers disclose together.
    max_submissions_per_day: int
    min_local_steps: int
    min_transition_count: int
    exceeded_limit: str | None  # Why the site would decline a round with this configuration.
    quorum: int
    min_quorum: int
    revision_disclosure: str  # What a revision at the quorum reveals to the other sites.
    has_open_deltas: bool  # Whether every site may read the payloads and answers.
    readers: list[DeltaReader]
    node_urls: tuple[str, ...]  # The nodes read everything too.
    reader_changes: list[str]  # Oldest first.
    read_times_ms: dict[str, int]  # When each reader was last seen reading deltas of any site.
    accepted_readers: tuple[str, ...] | None  # None accepts any.


def describe_revision_disclosure(quorum: int) -> str:
    if quorum == 1:
        return "A revision can hold this site's delta alone, so every site can read that delta from the update."
    if quorum == 2:
        return "A revision can hold only 2 deltas. The other site can subtract its own, and read this site's."
    return (
        f"A revision is a weighted mean of at least {quorum} organizations' deltas, and shows every site what their "
        f"logs have in common. The other {quorum - 1} together can subtract their deltas, and read this site's. So can "
        "fewer, if the rest have low weights."
    )


def estimate_distinct_transitions(source: LogSource, config: PoolConfig, policy: DisclosurePolicy) -> int:
    """Return ``source.transition_count`` without the share of the episodes that are copies.

    It decodes two frames of each episode, and stops at the count that ``policy`` requires. A round compares all
    transitions, and can find fewer.
    """
    required_count = get_required_transition_count(policy, config.recipe.local_steps * BATCH_SIZE)
    episodes, frame_counts = source.logs.episodes, dict[int, int]()
    total_frame_count, distinct_frame_count, transition_count = max(1, int(episodes.frame_counts.sum())), 0, 0
    for index, frame_count in enumerate(episodes.frame_counts.tolist()):
        if transition_count >= required_count:
            break
        distinct_frame_count += frame_count
        if not isinstance(key := compute_prefix_key(episodes[index : index + 1]), LogError):
            repeated_count, frame_counts[key] = sorted((frame_counts.get(key, 0), frame_count))
            distinct_frame_count -= repeated_count
        transition_count = source.transition_count * distinct_frame_count // total_frame_count
    return transition_count


async def _get_open_terms(pool: PoolClient, cache: PoolCache, status: RoundStatus) -> RoundTerms | None:
    if status.record is None or status.phase != "open":
        return None
    return RoundTerms(await cache.get_config(pool, status.record.message.config), status.record.message.quorum)


def _find_exceeded_limit(
    directory: Path,
    settings: SiteSettings,
    policy: DisclosurePolicy,
    terms: RoundTerms,
    stem: Stem,
    history: ReaderHistory,
) -> str | None:
    try:
        check_submission(terms.config, terms.quorum, None, policy)  # Before the logs are indexed.
        if policy.readers is not None:
            check_readers(history, policy.readers, read_manifest(directory).reader_grant_times_ms)
        check_submission_rate(read_state(directory).commitment_times_ms, settings.max_submissions_per_day)
        if settings.data is not None:
            with closing(SiteLogs(directory, settings, round_config=terms.config)) as logs:
                transition_count = estimate_distinct_transitions(logs.select_stem(stem), terms.config, policy)
            check_submission(terms.config, terms.quorum, transition_count, policy)
    except (DisclosureError, LogError, EncoderError) as error:
        return str(error)
    return None


async def build_disclosure_report(pool: PoolClient, directory: Path, settings: SiteSettings) -> DisclosureReport:
    """Describe the open round, or else the next one."""
    cache, status = PoolCache(), await pool.get_round()
    terms = await cache.get_next_terms(pool)
    policy = pin_disclosure_policy(directory, settings.disclosure, terms)
    terms = await _get_open_terms(pool, cache, status) or terms
    config, quorum = terms.config, terms.quorum
    bounds = get_round_format(config.version).compute_audit_bounds(config)
    parameter_count = get_parameter_count(config.model)
    rules = get_round_format(config.version).combining
    probe_count = rules.get_probe_count(config.model)
    latent_width = config.model.get_latent_width()
    frame_bytes, embedding_bytes = 4 * latent_width**2, 2 * probe_count * latent_width
    header_bytes = get_delta_offset(config.model, probe_count) - frame_bytes - embedding_bytes
    answer_contents = (
        "Gradient histories of sampled weights, each summed over a batch, and digests.",
        "Sampled weight gradients, the bit length of the largest sampled accumulators, masked terms and digests.",
        "Masked columns, blinded mixtures of sampled batches, sampled weight rows and columns, and proofs.",
    )
    items = [
        DisclosedItem("commitment", 1024, f"Signed: {', '.join(Commitment.__struct_fields__)}."),
        DisclosedItem("payload: header", header_bytes, "The format version and the pool's model widths."),
        DisclosedItem("payload: frame", frame_bytes, "The identity matrix, or the site's fixed latent frame."),
        DisclosedItem("payload: embeddings", embedding_bytes, f"Latents of the pool's {probe_count} public probes."),
        DisclosedItem(
            "payload: delta",
            rules.get_payload_size(config.model, config.recipe) - get_delta_offset(config.model, probe_count),
            f"The change of {parameter_count:,} weights over {config.recipe.local_steps} steps on the site's logs.",
        ),
        *(
            DisclosedItem(f"audit answer {index}", bounds.answer_sizes[index], content)
            for index, content in enumerate(answer_contents)
        ),
    ]
    if policy.report_errors:
        content = (
            f"Signed: the ratios of up to {MAX_SCORE_COUNT} revisions on held-out, training and public episodes, "
            "and the site's limits on the network, the audit and the disk. "
            "Each commitment also says whether the round's base has the lowest held-out ratio so far. "
            "Only administrators and auditors read both. `report_errors = false` under [disclosure] stops them."
        )
        items.append(DisclosedItem("error report", MAX_REPORT_SIZE, content))
    counts = [
        DisclosedCount(name, maximum, getattr(policy, name, None))
        for name, maximum in describe_disclosure(bounds).items()
    ]
    stem = (await cache.get_assets(pool, config.assets)).stem
    history = await fetch_reader_history(pool)
    with suppress(OSError):
        save_reader_history(directory, history)
    exceeded_limit = _find_exceeded_limit(directory, settings, policy, terms, stem, history)
    return DisclosureReport(
        items,
        counts,
        settings.max_submissions_per_day,
        policy.min_local_steps,
        get_required_transition_count(policy, config.recipe.local_steps * BATCH_SIZE),
        exceeded_limit,
        quorum,
        policy.min_quorum,
        describe_revision_disclosure(quorum),
        config.has_open_deltas,
        list(history.readers),
        pool.credentials.identity.node_urls,
        describe_reader_changes(history),
        history.read_times_ms,
        policy.readers,
    )


def _delete_stale_traces(cache_directory: Path) -> None:
    """A trace that is newer than ``MAX_TRACE_AGE_S`` may belong to a running command."""
    for path in cache_directory.glob("sample-*"):
        with suppress(OSError):
            if time.time() - path.stat().st_mtime > MAX_TRACE_AGE_S:
                shutil.rmtree(path)


async def write_sample_submission(
    pool: PoolClient, directory: Path, settings: SiteSettings, output_directory: Path
) -> list[Path]:
    """Train as in the open or next round, answer random challenges, and write the bytes that would be sent."""
    names = PAYLOAD_FILE_NAME, *(f"answer-{index}.bin" for index in range(EXCHANGE_COUNT))
    paths = [output_directory / name for name in names]
    if existing_path := next((path for path in paths if path.exists()), None):
        raise CoframeError(f"{existing_path} exists; delete it or choose another --output-directory")
    cache, status = PoolCache(), await pool.get_round()
    if status.record is None:
        raise CoframeError("the pool has not opened a round yet, so there are no base weights to train from")
    config = (await _get_open_terms(pool, cache, status) or await cache.get_next_terms(pool)).config
    record, weights_size = replace(status.record.message, version=config.version), 4 * get_parameter_count(config.model)
    if status.phase != "open" and (base := await fetch_next_base(pool)).weights.size == weights_size:
        record = replace(record, base_revision=base.number, base_weights=base.weights)
    if record.base_weights.size != weights_size:
        raise CoframeError("the next round has another model, so there are no base weights until it opens")
    assets = fit_assets(config, await cache.get_assets(pool, config.assets))
    weights = np.frombuffer(await pool.download_blob(record.base_weights), np.int32)
    context = derive_trace_context(record, pool.credentials.name)
    contributor = LogContributor(directory, settings)
    create_directory(output_directory, PRIVATE_DIRECTORY_MODE)
    # The trace has the training transitions, and a killed command leaves it behind.
    create_directory(cache_directory := directory / CACHE_DIRECTORY_NAME, PRIVATE_DIRECTORY_MODE)
    _delete_stale_traces(cache_directory)
    try:
        with tempfile.TemporaryDirectory(prefix="sample-", dir=cache_directory) as trace_directory:
            job = TrainingJob(record, config, assets, weights, context, secrets.token_bytes(32), Path(trace_directory))
            contents = [contributor.build_contribution(job).payload]
            prover = contributor.create_prover(job.directory)
            contents += [prover.answer(index, secrets.token_bytes(32)) for index in range(EXCHANGE_COUNT)]
    finally:
        contributor.close()
    for path, content in zip(paths, contents, strict=True):
        write_file_atomically(path, content, PRIVATE_FILE_MODE)
    return paths
