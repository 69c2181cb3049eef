"""The syntax of ``coframe``, apart from the groups ``pool`` and ``site``."""

import click
from click import Argument, Option

from coframe.cli.syntax.commands import LazyCommand, SectionedGroup
from coframe.cli.syntax.parameters import (
    COUNT,
    DIRECTORY,
    FILE,
    FRAME_SIZE_OPTION,
    JSON_OPTION,
    LOG_SELECTION_OPTIONS,
    LOG_SOURCE,
    POSITIVE_COUNT,
)
from coframe.cli.syntax.pool import POOL_GROUP
from coframe.cli.syntax.site import SITE_GROUP
from coframe.protocol.releases import RELEASE

_LIVE_POOL_OPTION = Option(
    ["--credentials", "-c"], type=DIRECTORY, help="Read the live pool of this member's directory."
)

_DEMO_COMMAND = LazyCommand(
    "demo",
    "demo:run_demo",
    "Train a model in a local pool of simulated sites, some rotated, forging or late. Then replay its history.",
    Option(["--nodes", "node_count"], type=click.Choice([1, 3, 5, 7]), default=1, help="Several need etcd on PATH."),
    Option(["--sites", "site_count"], type=click.IntRange(6, 200), default=9),
    Option(["--rounds", "round_count"], type=click.IntRange(1, 1000), default=6),
    Option(["--seed"], type=COUNT, default=1, help="Selects the simulated warehouses."),
    Option(["--output-directory"], type=DIRECTORY, default="coframe-demo", help="An earlier demo in it is replaced."),
    JSON_OPTION,
)

_SIMULATE_COMMAND = LazyCommand(
    "simulate",
    "simulate:simulate_workload",
    "Run a workload file over real sockets and disks. It writes summary.json, history.jsonl and bundle/.",
    Argument(["workload_path"], metavar="WORKLOAD.toml", type=FILE, help="See docs/formats/workload.md."),
    Option(["--output-directory", "-o"], type=DIRECTORY, required=True, help="For the results and the logs."),
    Option(
        ["--processes", "process_count"],
        type=POSITIVE_COUNT,
        show_default="one a core",
        help="Processes that host sites.",
    ),
    Option(
        ["--scratch-directory"],
        type=DIRECTORY,
        show_default="/dev/shm if it has room",
        help="For the sites' own files.",
    ),
    Option(
        ["--replay", "replay_mode"],
        type=click.Choice(["auto", "bundle", "live", "none"]),
        default="auto",
        help="live replays without writing a bundle; auto does so if a bundle would not fit.",
    ),
    Option(["--keep-pool"], is_flag=True, help="Keep the data of the nodes after the run."),
    Option(["--check-only"], is_flag=True, help="Run nothing: check the history and the bundle of an earlier run."),
    Option(
        ["--create-node", "node_hosts"],
        metavar="HOST:PORT",
        multiple=True,
        help="Run nothing: write a pool for other machines, with a node that uses 5 ports from PORT. Repeat it.",
    ),
    Option(["--credentials"], type=DIRECTORY, help="Drive the running pool of these administrator credentials."),
    Option(["--barrier"], metavar="HOST:PORT", help="Where shard 0 listens for the other client machines."),
    Option(["--shard-index"], type=COUNT, default=0, help="The index of this client machine."),
    Option(["--shard-count"], type=POSITIVE_COUNT, default=1, help="The number of client machines."),
    JSON_OPTION,
)

_REPLAY_COMMAND = LazyCommand(
    "replay",
    "replay:replay_history",
    "Recheck every signature, audit, verdict and revision hash of a bundle or a live pool.\n\n"
    "It cannot recheck the time behind a timeout, and lists `evaluation_failed` verdicts and those of aborted rounds "
    "as not checked.\n\n"
    "An auditor then cosigns the head. A site, which reads only its own deltas, recomputes its own verdicts and each "
    "revision hash, and checks the cosignatures.",
    Argument(["bundle_directory"], type=DIRECTORY, required=False, help="A bundle from `pool export` or `simulate`."),
    _LIVE_POOL_OPTION,
    Option(["--first-round"], type=POSITIVE_COUNT, default=1, help="With --credentials: the first round to recheck."),
    Option(["--last-round"], type=POSITIVE_COUNT, help="With --credentials: the last round."),
    Option(
        ["--follow", "is_following"],
        is_flag=True,
        help="With --credentials: recheck each round as it ends. An auditor resumes after its last cosignature.",
    ),
    Option(["--pool-key"], help="Fail unless the pool has this ID."),
    Option(
        ["--trust-chain", "trust_chain_path"],
        type=FILE,
        help="A member's trust.json. Fail if it has revoked a signer's key, unless --head-hash confirms the history.",
    ),
    Option(["--head-hash"], help="Fail unless the last revision has this hash."),
    Option(["--auditor-key", "auditor_keys"], multiple=True, help="Fail unless this key has cosigned the last round."),
    Option(
        ["--cosignature", "cosignature_paths"],
        type=FILE,
        multiple=True,
        help="Also check against this cosignature.json, which an auditor sent directly.",
    ),
    Option(
        ["--threads", "thread_count"], type=POSITIVE_COUNT, show_default="all cores", help="Deltas rechecked at once."
    ),
    Option(
        ["--allow-lost-rounds", "allows_lost_rounds"],
        is_flag=True,
        help="Pass although some rounds or verdicts cannot be recomputed.",
    ),
    JSON_OPTION,
)

_CLUSTER_UP_COMMAND = LazyCommand(
    "up",
    "cluster:start_cluster",
    "Start all nodes of a pool on this machine. Ctrl-C stops them; SIGHUP restarts them one at a time.",
    Argument(["directory"], type=DIRECTORY, help="The directory that `pool init` wrote."),
)

_NODE_RUN_COMMAND = LazyCommand(
    "run",
    "node:start_node",
    "Start one node and log to standard error. With an empty data directory, it copies its data from the others.",
    Argument(["directory"], type=DIRECTORY, help="A node-I directory that `coframe pool init` wrote."),
    Option(
        ["--trust-disk"],
        is_flag=True,
        help="Recover with a majority, without the absent nodes. The pool resumes once enough sites answer.",
    ),
)

_LOGS_ARGUMENT = Argument(
    ["path"],
    type=LOG_SOURCE,
    help="A LeRobot data set, an HDF5 file, a bag, or a directory of those; a path or s3://BUCKET/PREFIX.",
)

_DATA_INSPECT_COMMAND = LazyCommand(
    "inspect",
    "data:inspect_logs",
    "Count the episodes of camera-and-action logs, and report missing ones. Fails if an episode is corrupt.",
    _LOGS_ARGUMENT,
    Option(
        ["--check"],
        type=click.Choice(["none", "ends", "all"]),
        default="ends",
        help="Which frames of each episode to decode.",
    ),
    *LOG_SELECTION_OPTIONS,
    JSON_OPTION,
)

_DATA_PREVIEW_COMMAND = LazyCommand(
    "preview",
    "data:preview_logs",
    "Write what the reader sees: frames.png and actions.csv for the first 20 frames of up to 20 episodes.",
    _LOGS_ARGUMENT,
    Option(["--output-directory"], type=DIRECTORY, required=True, help="Where to write the files."),
    *LOG_SELECTION_OPTIONS,
    FRAME_SIZE_OPTION,
    JSON_OPTION,
)

_MODEL_EXPORT_COMMAND = LazyCommand(
    "export",
    "model:export_revision",
    "Write a verified revision, with the pool's stem, as float32 safetensors or as ONNX.",
    Argument(
        ["output_path"],
        metavar="[OUTPUT]",
        type=FILE,
        default="model.safetensors",
        help="By default, model.safetensors. The suffix .onnx selects ONNX.",
    ),
    _LIVE_POOL_OPTION,
    Option(["--bundle", "bundle_directory"], type=DIRECTORY, help="Read this bundle instead."),
    Option(["--revision"], type=COUNT, show_default="the newest"),
    JSON_OPTION,
)

_MODEL_ENCODER_COMMAND = LazyCommand(
    "encoder",
    "encoder:write_encoder",
    "Convert a pretrained vision model to an ONNX file for `pool init --encoder`.",
    Argument(["output_path"], metavar="OUTPUT", type=FILE, help="The ONNX file to write."),
    Option(
        ["--model"],
        default="timm/resnet18.a1_in1k",
        help="A ResNet of timm, or a DINOv2 model such as facebook/dinov2-small: its Hugging Face name or directory.",
    ),
    Option(
        ["--stages", "stage_count"],
        type=click.IntRange(1, 4),
        show_default="3 of a ResNet, 4 of DINOv2",
        help="The quarters of the model to keep.",
    ),
    JSON_OPTION,
)

_COMMANDS = (
    _DEMO_COMMAND,
    _SIMULATE_COMMAND,
    _REPLAY_COMMAND,
    POOL_GROUP,
    SectionedGroup("cluster", "Run all nodes of a pool on this machine.", {"Commands": [_CLUSTER_UP_COMMAND]}),
    SectionedGroup("node", "Run one coordinator node.", {"Commands": [_NODE_RUN_COMMAND]}),
    SITE_GROUP,
    SectionedGroup(
        "data", "Read camera-and-action logs.", {"Commands": [_DATA_INSPECT_COMMAND, _DATA_PREVIEW_COMMAND]}
    ),
    SectionedGroup(
        "model",
        "Export a revision, or build an encoder.",
        {"Commands": [_MODEL_EXPORT_COMMAND, _MODEL_ENCODER_COMMAND]},
    ),
)

ROOT_GROUP = click.version_option(RELEASE, message="%(version)s")(
    SectionedGroup(
        "coframe",
        "Audited federated training of a world model, with a replicated coordinator.",
        {"Commands": _COMMANDS},
    )
)
