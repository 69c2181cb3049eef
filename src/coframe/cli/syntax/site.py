"""The syntax of ``coframe site``."""

from click import Argument, Option

from coframe.cli.syntax.commands import LazyCommand, SectionedGroup
from coframe.cli.syntax.parameters import (
    COUNT,
    DIRECTORY,
    EPISODES_OPTION,
    FILE,
    JSON_OPTION,
    LOG_OPTIONS,
    LOG_SOURCE,
    POSITIVE_COUNT,
    create_list_option,
)

_DIRECTORY_OPTION = Option(
    ["--directory", "-d"],
    type=DIRECTORY,
    default="coframe-site",
    envvar="COFRAME_SITE",
    show_envvar=True,
    help="The site's key, settings and state.",
)
_DATA_OPTION = Option(
    ["--data"],
    type=LOG_SOURCE,
    multiple=True,
    help="The site's camera-and-action logs: a path or s3://BUCKET/PREFIX. Repeat it for several. Overrides `data` in "
    "site.toml.",
)

_COMMANDS = (
    LazyCommand(
        "join",
        "site.join:redeem_invitation",
        "Create a key on this machine, redeem a one-time invitation with it, and write site.toml.",
        Argument(["invitation_path"], metavar="INVITATION", type=FILE, help="A file from `coframe pool enroll`."),
        _DIRECTORY_OPTION,
        _DATA_OPTION,
        Option(["--proxy"], help="An HTTP proxy. By default, HTTPS_PROXY applies."),
        Option(
            ["--min-transition-count"],
            type=COUNT,
            help="Submit only from logs with this many transitions; 128,000 by default. 0 allows a trial with small "
            "logs, whose frames a reader of the delta can approximate. A trial also accepts the pool's present steps "
            "and quorum, and the command prints those that are below the usual floors.",
        ),
        *LOG_OPTIONS,
        create_list_option("--static-camera", "Logs: cameras whose frames need not vary, and so may be disclosed."),
        create_list_option("--held-out", "Logs: the held-out episodes; names, paths below --data, or patterns."),
        JSON_OPTION,
    ),
    LazyCommand(
        "apply",
        "site.apply:apply_settings",
        "Show how the inputs and limits in site.toml differ from those that the site follows, and commit them.",
        _DIRECTORY_OPTION,
        Option(["--dry-run", "is_dry_run"], is_flag=True, help="Show and check the edit, but do not commit it."),
        Option(
            ["--reset-inputs", "resets_inputs"],
            is_flag=True,
            help="Choose the camera, the action and the exports' column order again from the present logs.",
        ),
        JSON_OPTION,
    ),
    LazyCommand(
        "run",
        "site.run:run_agent",
        "Train and submit in every round until stopped. It is safe to kill this process at any time.",
        _DIRECTORY_OPTION,
        _DATA_OPTION,
        Option(["--rounds", "round_count"], type=POSITIVE_COUNT, help="Exit after taking part in this many rounds."),
        Option(
            ["--metrics-address"],
            metavar="HOST:PORT",
            help="Serve /metrics and /health here, over HTTP and without authentication.",
        ),
        Option(["--json", "as_json"], is_flag=True, help="Log JSON lines instead of text."),
    ),
    LazyCommand(
        "status",
        "site.status:show_status",
        "Show each round's receipt and verdict, the model's error here, and what to do about them. Needs no network.",
        _DIRECTORY_OPTION,
        Option(["--rounds", "round_count"], type=POSITIVE_COUNT, default=10, help="How many recent rounds to show."),
        JSON_OPTION,
    ),
    LazyCommand(
        "disclosure",
        "site.inspection:show_disclosure",
        "List everything that a round would send, without sending it.",
        _DIRECTORY_OPTION,
        _DATA_OPTION,
        Option(
            ["--output-directory"],
            type=DIRECTORY,
            help="Also train once, and write a payload and its audit answers here.",
        ),
        JSON_OPTION,
    ),
    LazyCommand(
        "evaluate",
        "site.revisions:compare_revisions",
        "Compare revisions on the site's held-out episodes, or on the logs that the options select. Nothing is sent.",
        Argument(
            ["revisions"], type=COUNT, nargs=-1, help="Revision numbers. By default, the genesis and the newest two."
        ),
        _DIRECTORY_OPTION,
        _DATA_OPTION,
        EPISODES_OPTION,
        Option(
            ["--max-window-count"],
            type=POSITIVE_COUNT,
            default=8192,
            help="Score a random sample of about this many 5-step windows if the episodes have more.",
        ),
        JSON_OPTION,
    ),
    LazyCommand(
        "finetune",
        "site.revisions:fine_tune_revision",
        "Adapt a revision to the site's logs, and write it as float32 safetensors. The result stays on this machine.",
        Argument(["output_path"], metavar="OUTPUT", type=FILE, help="The file to write."),
        _DIRECTORY_OPTION,
        _DATA_OPTION,
        Option(["--revision"], type=COUNT, show_default="the newest"),
        JSON_OPTION,
    ),
    LazyCommand(
        "confirm-root",
        "confirm_root:confirm_fingerprint",
        "Trust the root key that the pool got at its upgrade. Until then the site takes no part, and gets no penalty.",
        Argument(["fingerprint"], help="From the pool's administrator, through another channel than the pool."),
        _DIRECTORY_OPTION,
    ),
    LazyCommand(
        "rotate-key",
        "member_key:rotate_member_key",
        "Replace this member's key. A running site switches to the new key by itself.",
        _DIRECTORY_OPTION,
        JSON_OPTION,
    ),
)

SITE_GROUP = SectionedGroup("site", "Take part in a pool.", {"Commands": _COMMANDS})
