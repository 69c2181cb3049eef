"""``coframe site``: join a pool, take part in its rounds, and inspect the results."""

import asyncio
import contextlib
import signal
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from coframe.cli import log_options
from coframe.cli.common import JsonOption, format_number, print_json, print_table

if TYPE_CHECKING:
    from coframe.site.settings import SiteSettings
    from coframe.site.transport import PoolClient

COMMAND_RETRY_TIMEOUT_S = 10.0
DEFAULT_DIRECTORY = Path("coframe-site")

T = TypeVar("T")
DirectoryOption = Annotated[
    Path, typer.Option("--directory", "-d", envvar="COFRAME_SITE", help="The site's key, settings and state.")
]
DataOption = Annotated[
    Path | None, typer.Option(exists=True, help="The site's camera-and-action logs. Overrides `data` in site.toml.")
]

app = typer.Typer()


def _load_settings(directory: Path, data: Path | None = None, episodes: str | None = None) -> "SiteSettings":
    from msgspec.structs import replace

    from coframe.site.settings import load_settings

    settings = load_settings(directory)
    logs = log_options.build_log_options(episodes=episodes, base=settings.logs)
    return replace(settings, data=data or settings.data, logs=logs)


def _configure_logging(is_json: bool = False) -> None:
    import structlog

    console = structlog.dev.ConsoleRenderer(colors=sys.stderr.isatty(), sort_keys=False, pad_event_to=24)
    structlog.configure(
        processors=[
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso" if is_json else "%Y-%m-%d %H:%M:%S"),
            structlog.processors.JSONRenderer() if is_json else console,
        ],
        logger_factory=lambda *_: structlog.WriteLogger(sys.stderr),  # Looked up late: a caller may replace it.
    )


def _query_pool(directory: Path, settings: "SiteSettings", query: Callable[["PoolClient"], Awaitable[T]]) -> T:
    from coframe.site.credentials import load_credentials
    from coframe.site.network_settings import build_client_options
    from coframe.site.transport import PoolClient

    async def run_query() -> T:
        credentials = load_credentials(directory)
        options = build_client_options(settings.network, credentials.identity, COMMAND_RETRY_TIMEOUT_S)
        async with PoolClient(credentials, options) as pool:
            return await query(pool)

    _configure_logging()
    return asyncio.run(run_query())


@app.command("join")
def redeem_invitation(
    invitation_path: Annotated[Path, typer.Argument(metavar="INVITATION", help="A file from `coframe pool enroll`.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    data: DataOption = None,
    proxy: Annotated[str | None, typer.Option(help="An HTTP proxy. By default, HTTPS_PROXY applies.")] = None,
    camera: log_options.CameraOption = None,
    action: log_options.ActionOption = None,
    action_field: log_options.ActionFieldOption = None,
    episodes: log_options.EpisodesOption = None,
    frame_stride: log_options.FrameStrideOption = None,
    as_json: JsonOption = False,
) -> None:
    """Create a key on this machine, redeem a one-time invitation with it, and write site.toml."""
    from msgspec.structs import replace

    from coframe.protocol.config_files import ConfigError
    from coframe.protocol.errors import UnavailableError
    from coframe.protocol.members import Role
    from coframe.site.enrollment import join_pool
    from coframe.site.invitations import load_invitation
    from coframe.site.logs import LogOptions, open_logs
    from coframe.site.network_settings import SETTINGS_FILE_NAME, build_client_options
    from coframe.site.pool_cache import PoolCache
    from coframe.site.settings import INITIAL_MIN_LOCAL_STEPS, format_initial_settings
    from coframe.storage.files import write_file_atomically

    invitation, settings_path = load_invitation(invitation_path), directory / SETTINGS_FILE_NAME
    options = log_options.build_log_options(camera, action, action_field, episodes, frame_stride)
    if settings_path.exists() and (data, proxy, options) != (None, None, LogOptions()):
        raise ConfigError(f"{settings_path} exists; set the logs and the proxy there instead of on the command line")
    if data is not None:
        open_logs(data, options)  # An error here leaves the invitation unused.
    settings = _load_settings(directory)
    if proxy is not None:
        settings = replace(settings, network=replace(settings.network, proxy=proxy))
    client_options = build_client_options(settings.network, invitation.identity, COMMAND_RETRY_TIMEOUT_S)
    member = asyncio.run(join_pool(directory, invitation, client_options))
    if not settings_path.exists() and (member.role == Role.SITE or proxy is not None):
        local_steps = INITIAL_MIN_LOCAL_STEPS
        with contextlib.suppress(UnavailableError):  # The invitation is spent, so the file must be written anyway.
            local_steps = _query_pool(directory, settings, PoolCache().get_current_config)[0].recipe.local_steps
        write_file_atomically(settings_path, format_initial_settings(data, proxy, options, local_steps).encode(), 0o600)
    if as_json:
        print_json(member)
        return
    typer.echo(f"Joined pool {invitation.identity.public_key[:16]} as {member.name} ({member.role}).")
    if member.role == Role.SITE:
        typer.echo(f"Settings: {settings_path}\nNext: coframe site run --directory {directory}")


@app.command("run")
def run_agent(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    data: DataOption = None,
    rounds: Annotated[int | None, typer.Option(min=1, help="Exit after taking part in this many rounds.")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Log JSON lines instead of text.")] = False,
) -> None:
    """Train and submit in every round until stopped. It is safe to kill this process at any time."""
    import uvloop

    from coframe.site.agent import SiteAgent

    _configure_logging(as_json)
    # KeyboardInterrupt would wait for the training thread, and the state on disk needs no clean-up.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    uvloop.run(SiteAgent(directory, _load_settings(directory, data), rounds).run())


@app.command("status")
def show_status(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    rounds: Annotated[int, typer.Option(min=1, help="How many recent rounds to show.")] = 10,
    as_json: JsonOption = False,
) -> None:
    """Show each round's receipt and verdict, and what to do about it. Needs no network."""
    from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE
    from coframe.site.status import read_status

    status = read_status(directory, rounds)
    if as_json:
        print_json(status)
        return
    head = "none yet" if status.head_hash is None else f"revision {status.head_revision} ({status.head_hash[:16]})"
    typer.echo(f"{status.name} in pool {status.pool[:16]}: {'running' if status.is_running else 'not running'}")
    typer.echo(f"Verified head: {head}")
    rows = [
        (
            entry.round,
            None if entry.receipt is None else entry.receipt.message.commitment_hash[:16],
            entry.result,
            None if entry.measurements is None else format_number(entry.measurements.weight / FULL_WEIGHT),
            None if entry.measurements is None else format_number(entry.measurements.residual / Q16_ONE),
            entry.revision,
        )
        for entry in status.rounds
    ]
    print_table([">round", "receipt", "result", ">weight", ">residual", ">revision"], rows)
    last_round_by_advice = {entry.advice: entry.round for entry in status.rounds}
    for entry in status.rounds:
        if entry.message:
            typer.echo(f"Round {entry.round}: {entry.message}")
        if entry.warning and entry is status.rounds[-1]:
            typer.echo(f"Round {entry.round}: the local gates warned that {entry.warning}")
        if entry.advice and last_round_by_advice[entry.advice] == entry.round:
            typer.echo(f"  What to do: {entry.advice}")
    for path, description in status.evidence.items():
        typer.echo(f"The pool broke a promise: {description}. Proof: {path}")


@app.command("disclosure")
def show_disclosure(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    data: DataOption = None,
    output_directory: Annotated[
        Path | None, typer.Option(help="Also train once, and write a payload and its audit answers here.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """List everything that a round would send, without sending it."""
    from coframe.site.inspection import build_disclosure_report, write_sample_submission
    from coframe.site.pool_cache import PoolCache

    settings = _load_settings(directory, data)
    config, _ = _query_pool(directory, settings, PoolCache().get_current_config)
    report = build_disclosure_report(config, settings)
    if as_json:
        print_json(report)
    else:
        items = [(item.name, f"{item.max_bytes:,}", item.content) for item in report.items]
        print_table(["item", ">at most, bytes", "content"], items, "Sent in one round")
        counts = [(count.name, f"{count.maximum:,}", format_number(count.limit, ",")) for count in report.counts]
        print_table(["quantity", ">at most", ">site's limit"], counts, "Disclosed by the audit answers")
        typer.echo(
            f"The site submits at most {report.max_submissions_per_day} times in 24 hours, "
            f"and never after fewer than {report.min_local_steps} training steps."
        )
        typer.echo("No frame, action, file name or episode count is sent. Every member of the pool can read the above.")
        if report.exceeded_limit is not None:
            typer.echo(f"The site would decline the round: {report.exceeded_limit}.")
    if output_directory is not None:
        for path in _query_pool(
            directory, settings, lambda pool: write_sample_submission(pool, directory, settings, output_directory)
        ):
            typer.echo(f"Wrote {path} ({path.stat().st_size:,} bytes)", err=True)


@app.command("evaluate")
def compare_revisions(
    revisions: Annotated[
        list[int] | None, typer.Argument(help="Revision numbers. By default, the genesis and the newest two.")
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    data: DataOption = None,
    episodes: log_options.EpisodesOption = None,
    as_json: JsonOption = False,
) -> None:
    """Compare revisions on the site's own logs. The result stays on this machine."""
    from coframe.site.inspection import evaluate_revisions

    settings = _load_settings(directory, data, episodes)
    scores = _query_pool(
        directory, settings, lambda pool: evaluate_revisions(pool, directory, settings, revisions or ())
    )
    if as_json:
        print_json(scores)
        return
    rows = [
        (score.revision, score.revision_hash[:16], *map(format_number, (score.one_step_ratio, score.five_step_ratio)))
        for score in scores
    ]
    print_table([">revision", "hash", ">1-step ratio", ">5-step ratio"], rows)
    typer.echo("A ratio is the prediction error divided by the error of copying the last latent. Lower is better.")


@app.command("rotate-key")
def replace_key(directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False) -> None:
    """Replace this member's key. A running site switches to the new key by itself."""
    from coframe.site.credentials import load_credentials
    from coframe.site.enrollment import rotate_key
    from coframe.site.network_settings import build_client_options

    network, identity = _load_settings(directory).network, load_credentials(directory).identity
    member = asyncio.run(rotate_key(directory, build_client_options(network, identity, COMMAND_RETRY_TIMEOUT_S)))
    if as_json:
        print_json(member)
    else:
        typer.echo(f"{member.name} now has the public key {member.public_key}. Rosters name it from the next round.")
