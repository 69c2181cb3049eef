"""The syntax of ``coframe pool``."""

import click
from click import Argument, Option

from coframe.cli.syntax.commands import LazyCommand, SectionedGroup
from coframe.cli.syntax.parameters import (
    COUNT,
    CREDENTIALS_VARIABLE,
    DIRECTORY,
    FILE,
    JSON_OPTION,
    LOG_OPTIONS,
    LOG_SELECTION_OPTIONS,
    PATH,
    POSITIVE_COUNT,
    DurationRange,
    create_single_option,
)

ROOT_KEY_VARIABLE = "COFRAME_ROOT_KEY"
MAX_TOKEN_HOURS = 10 * 366 * 24
_TIME_FORMATS = [f"%Y-%m-%d{time}" for time in ("", " %H:%M", " %H:%M:%S", " %H:%M:%S UTC", "T%H:%M:%S", "T%H:%M:%S%z")]


def _define_credentials_option(parameter_name: str) -> Option:
    return Option(
        ["--credentials", "-c", parameter_name],
        type=DIRECTORY,
        required=True,
        envvar=CREDENTIALS_VARIABLE,
        show_envvar=True,
        help="The directory with a member's credentials.",
    )


_CREDENTIALS_OPTION = _define_credentials_option("credentials")
_CSV_OPTION = Option(["--csv", "csv_path"], type=FILE, help="Also write the table to this CSV file.")
_OUTPUT_DIRECTORY_OPTION = Option(["--output-directory", "-o"], type=DIRECTORY, required=True, help="A new directory.")
_POOL_DIRECTORY_ARGUMENT = Argument(["pool_directory"], type=DIRECTORY, help="The directory that `pool init` wrote.")
_ADMIN_CREDENTIALS_OPTION = Option(
    ["--credentials", "-c"], type=DIRECTORY, help="An administrator's credentials; by default POOL_DIRECTORY/admin."
)
_FORCE_ADDRESSES_OPTION = Option(
    ["--force", "is_forced"], is_flag=True, help="Continue although a stopped site knows no remaining address."
)
_WAIT_OPTION = Option(["--wait", "should_wait"], is_flag=True, help="Return only once no change or repair is pending.")
_ROOT_KEY_OPTION = Option(
    ["--root-key", "root_key_path"],
    type=FILE,
    envvar=ROOT_KEY_VARIABLE,
    show_envvar=True,
    help="The pool's root key, which each key change updates. By default, root-key.json beside the credentials.",
)
_REGION_OPTION = Option(
    ["--region", "regions"],
    metavar="NAME",
    multiple=True,
    help="Once for each new node, in order. By default, each node is its own region.",
)
_NAMES_ARGUMENT = Argument(["names"], metavar="NAME...", nargs=-1, required=True, help="The names of members.")

_SETUP_COMMANDS = (
    LazyCommand(
        "init",
        "pool.init:initialize_pool",
        "Create a pool: pre-train its genesis, calibrate its gates, and write its keys and a directory for each node.",
        Argument(["directory"], type=DIRECTORY, help="A new directory for the nodes' files and the pool's keys."),
        Option(["--config", "config_path"], type=FILE, help="A TOML file. Options override it."),
        Option(["--nodes", "node_count"], type=int, help="1 (the default), 3, 5 or 7 nodes on this machine."),
        Option(
            ["--host", "hosts"],
            metavar="HOST[:PORT]",
            multiple=True,
            help="Once for each node. A node uses 5 ports from PORT (7400).",
        ),
        _REGION_OPTION,
        Option(["--preset"], help="The model size: small (the default), full or large."),
        create_single_option(
            "--public-logs",
            PATH,
            "Public camera-and-action logs to pre-train on, instead of synthetic episodes.",
        ),
        create_single_option(
            "--validation-logs",
            PATH,
            "Logs that no site receives, which choose the best revision. By default, a part of the public logs.",
        ),
        create_single_option(
            "--encoder", FILE, "A pretrained ONNX vision encoder, instead of the pixel stem. Needs --public-logs."
        ),
        create_single_option("--from-model", FILE, "Start from the stem and the weights of a `model export`."),
        Option(["--sites", "site_count"], type=int, help="Expected sites, for the storage estimate and the rounding."),
        Option(["--quorum"], type=int, help="The fewest organizations in a revision (half of them, and at least 3)."),
        Option(["--local-steps"], type=int, help="Training steps of a site in each round (500)."),
        Option(["--interval-s"], type=float, help="Seconds between openings (900); 0 for no pause."),
        Option(["--deadline-s"], type=float, help="Seconds that a round stays open (780)."),
        Option(["--tls/--no-tls"], default=None, help="Encrypt the API and the replication (the default)."),
        Option(["--seed"], type=int, help="Seeds the genesis weights and the calibration."),
        *LOG_OPTIONS,
        JSON_OPTION,
    ),
    LazyCommand(
        "nodes",
        "pool.nodes:show_nodes",
        "List the nodes and the progress of a change, and store their addresses in the credentials.",
        _CREDENTIALS_OPTION,
        _ROOT_KEY_OPTION,
        _WAIT_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "add-node",
        "pool.nodes:add_nodes",
        "Grow a running pool to 3, 5 or 7 nodes, and write a directory for each new node.",
        _POOL_DIRECTORY_ARGUMENT,
        Option(
            ["--host", "hosts"],
            metavar="HOST[:PORT]",
            multiple=True,
            help="Once for each new node. A pool on one machine needs none.",
        ),
        Option(["--nodes", "node_count"], type=POSITIVE_COUNT, help="The new node count; by default two more."),
        _REGION_OPTION,
        _ROOT_KEY_OPTION,
        _ADMIN_CREDENTIALS_OPTION,
        _WAIT_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "remove-node",
        "pool.nodes:remove_nodes",
        "Shrink a running pool to 5, 3 or 1 nodes, or cancel `add-node`. The nodes with the highest indices leave.",
        _POOL_DIRECTORY_ARGUMENT,
        Option(["--nodes", "node_count"], type=POSITIVE_COUNT, help="The new node count; by default two fewer."),
        _FORCE_ADDRESSES_OPTION,
        _ROOT_KEY_OPTION,
        _ADMIN_CREDENTIALS_OPTION,
        _WAIT_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "replace-node",
        "pool.nodes:replace_node",
        "Write the files of a replacement node, at the old address or a new one. It copies its data by itself.",
        _POOL_DIRECTORY_ARGUMENT,
        Argument(["node_index"], type=COUNT, help="The index of the node to replace."),
        _OUTPUT_DIRECTORY_OPTION,
        Option(["--host"], metavar="HOST[:PORT]", help="A new address. The pool must be running."),
        _FORCE_ADDRESSES_OPTION,
        _ROOT_KEY_OPTION,
        _ADMIN_CREDENTIALS_OPTION,
    ),
    LazyCommand(
        "backup",
        "pool.backup:back_up_pool",
        "Copy a running pool's records and blobs. A restore also needs the keys in the directory of `pool init`.",
        Argument(["directory"], type=DIRECTORY, help="A new directory, or an earlier backup to update."),
        _CREDENTIALS_OPTION,
        Option(
            ["--submissions/--no-submissions", "includes_submissions"],
            default=True,
            help="Include the deltas and audit answers, which replay needs.",
        ),
        JSON_OPTION,
    ),
    LazyCommand(
        "restore",
        "pool.backup:restore_backup",
        "Rebuild every node after the loss of a majority. It resumes once enough sites have answered.",
        Argument(["backup_directory"], type=DIRECTORY, help="The directory that `pool backup` wrote."),
        _POOL_DIRECTORY_ARGUMENT,
        _OUTPUT_DIRECTORY_OPTION,
        Option(["--allow-unsigned"], is_flag=True, help="Accept a backup from before the pool began to sign them."),
        Option(["--nodes", "node_count"], type=POSITIVE_COUNT, help="The node count before an unfinished `add-node`."),
        _ROOT_KEY_OPTION,
    ),
    LazyCommand(
        "reconcile",
        "pool.reconcile:reconcile_pool",
        "Wait until the pool has resumed after a restore or a restart of its nodes, and show what it has recovered.",
        _CREDENTIALS_OPTION,
        Option(["--wait-s"], type=DurationRange(min=0), default=60, help="How long to wait for the sites."),
        Option(
            ["--abandon-sites", "abandons_sites"],
            is_flag=True,
            help="After the wait, sign a discontinuity: continue without the missing sites and what only they stored.",
        ),
        Option(
            ["--no-other-disks", "has_no_other_disks"],
            is_flag=True,
            help="Abandon the sites before 65 minutes of their silence: no other disk of the nodes starts until then.",
        ),
        Option(
            ["--no-other-copies", "has_no_other_copies"],
            is_flag=True,
            help="Make this copy of the credentials the original: it has the newest log, and no other is used again.",
        ),
        Option(
            ["--allow-one-region", "allows_one_region"],
            is_flag=True,
            help="Let one region sign alone, if the pool was restored without the nodes of the other regions.",
        ),
        Option(["--keep-members"], is_flag=True, hidden=True, help="Has no effect."),
        _ROOT_KEY_OPTION,
        JSON_OPTION,
    ),
)

_KEY_COMMANDS = (
    LazyCommand(
        "adopt",
        "pool.adopt:adopt_state",
        "Show the stored members and settings, and sign them with the root key, if no round opens without that.",
        _CREDENTIALS_OPTION,
        Option(["--yes", "is_confirmed"], is_flag=True, help="Do not ask for a confirmation."),
        _ROOT_KEY_OPTION,
    ),
    LazyCommand(
        "keys",
        "pool.keys:show_keys",
        "Show the root's fingerprint, and each node's region and key.",
        _CREDENTIALS_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "confirm-root",
        "confirm_root:confirm_fingerprint",
        "Trust the root that `upgrade` created. Each other administrator and auditor runs this once.",
        Argument(["fingerprint"], help="From the administrator who upgraded, through another channel than the pool."),
        _define_credentials_option("directory"),
    ),
    LazyCommand(
        "rotate-node-key",
        "pool.keys:rotate_node_keys",
        "Make running nodes generate new signing keys, certify them and revoke the old ones.",
        _CREDENTIALS_OPTION,
        Option(["--node", "node_indices"], type=COUNT, multiple=True, help="A node's index; by default, every node."),
        _ROOT_KEY_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "revoke-node-key",
        "pool.keys:revoke_node_keys",
        "Revoke the key of a lost or stolen node. It serves no site until `rotate-node-key` gives it another.",
        _CREDENTIALS_OPTION,
        Option(["--node", "node_indices"], type=COUNT, multiple=True, required=True, help="A node's index."),
        _ROOT_KEY_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "rotate-root-key",
        "pool.keys:rotate_root_key",
        "Replace the root key. The old and the new key both sign the change, which sites follow by themselves.",
        _CREDENTIALS_OPTION,
        _ROOT_KEY_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "rotate-data-key",
        "pool.keys:rotate_data_key",
        "Replace the key that encrypts the pool log. Every other change of the keys does this too.",
        _CREDENTIALS_OPTION,
        _ROOT_KEY_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "rotate-api-authority",
        "pool.keys:rotate_api_authority",
        "Replace the API's certificate authority and certificates. Nodes and sites follow by themselves.",
        _POOL_DIRECTORY_ARGUMENT,
        _ADMIN_CREDENTIALS_OPTION,
        _ROOT_KEY_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "rotate-certificates",
        "pool.nodes:replace_certificates",
        "Issue new TLS keys and certificates for all nodes. Sites need no change.",
        _POOL_DIRECTORY_ARGUMENT,
        Option(
            ["--authority-step"],
            type=click.Choice(["trust", "switch", "retire"]),
            help="Also replace the node authority, in three steps with a rolling restart after each.",
        ),
    ),
)

_MEMBER_COMMANDS = (
    LazyCommand(
        "enroll",
        "pool.enroll:enroll_members",
        "Enroll one member or a CSV roster. Sites take part from the next round after they have joined.",
        Argument(["name"], required=False, help="The name of one member."),
        _CREDENTIALS_OPTION,
        Option(
            ["--roster", "roster_path"],
            type=FILE,
            help="A CSV file with a name column, and optional role and public_key columns.",
        ),
        Option(
            ["--role"],
            type=click.Choice(["site", "viewer", "auditor", "administrator"], case_sensitive=False),
            help="Unless the roster gives one. By default a new member is a site, and others keep their role.",
        ),
        Option(
            ["--organization", "--organisation", "organization"],
            help="Unless the roster gives one. Its sites count once. By default a new site is its own organization.",
        ),
        Option(["--public-key"], help="Enroll this Ed25519 key and write no invitation."),
        Option(["--output-directory"], type=DIRECTORY, default="invitations", help="For the invitation files."),
        Option(
            ["--reissue", "is_reissue"],
            is_flag=True,
            help="Replace the key, invitation and role of members that exist.",
        ),
        Option(
            ["--via", "hosts"],
            metavar="HOST[:PORT]",
            multiple=True,
            help="Write this address, one of the nodes' api_aliases, into the invitations in place of the nodes' own.",
        ),
        _CSV_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "members",
        "pool.status:list_members",
        "List the members, and whether each is active, invited, suspended or revoked.",
        _CREDENTIALS_OPTION,
        _CSV_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "revoke",
        "pool.members:revoke_members",
        "Refuse every further request of these members, and leave them off the next round's roster.",
        _NAMES_ARGUMENT,
        _CREDENTIALS_OPTION,
        Option(["--force", "is_forced"], is_flag=True, help="Revoke the last administrator who can approve a change."),
    ),
    LazyCommand(
        "reinstate",
        "pool.members:reinstate_members",
        "End a suspension or a revocation. The member's key is valid again; to replace it, use `enroll --reissue`.",
        _NAMES_ARGUMENT,
        _CREDENTIALS_OPTION,
    ),
    LazyCommand(
        "require-approval",
        "pool.approvals:require_approval",
        "Show or set whether granting read access and loosening a check need two administrators.",
        Argument(
            ["state"],
            type=click.Choice(["on", "off"], case_sensitive=False),
            required=False,
            help="Turning it off needs two too.",
        ),
        _CREDENTIALS_OPTION,
    ),
    LazyCommand(
        "approve",
        "pool.approvals:approve_proposal",
        "Apply a change that another administrator has proposed, or list the pending proposals.",
        Argument(["proposal_id"], metavar="[ID]", required=False, help="As the proposer's command printed it."),
        _CREDENTIALS_OPTION,
        Option(["--reject", "is_rejected"], is_flag=True, help="Discard the proposal. Its proposer can do so too."),
        JSON_OPTION,
    ),
    LazyCommand(
        "rotate-key",
        "member_key:rotate_member_key",
        "Replace the caller's own key. The old key and its read tokens stop working at once.",
        _define_credentials_option("directory"),
        JSON_OPTION,
    ),
)

_ROUND_COMMANDS = (
    LazyCommand(
        "configure",
        "pool.configure:configure_pool",
        "Print the configuration of the next round as TOML, or change it.",
        Argument(["path"], metavar="[FILE]", type=FILE, required=False, help="A TOML file with the keys to change."),
        _CREDENTIALS_OPTION,
        Option(
            ["--set", "assignments"], metavar="TABLE.KEY=VALUE", multiple=True, help="Change one key; may be repeated."
        ),
        create_single_option("--validation-logs", PATH, "Replace the withheld logs that choose the best revision."),
        *LOG_SELECTION_OPTIONS,
        Option(["--force", "is_forced"], is_flag=True, help="Set a quorum although the pool has fewer organizations."),
        JSON_OPTION,
    ),
    LazyCommand(
        "grow-model",
        "pool.growth:grow_model",
        "Widen the model from the next round on, with the same predictions. It cannot be undone.",
        _CREDENTIALS_OPTION,
        Option(
            ["--set", "assignments"],
            metavar="TABLE.KEY=VALUE",
            multiple=True,
            help="Such as model.hidden_width=512, model.latent_width=128, or a key of `pool configure`.",
        ),
        Option(["--dry-run", "is_dry_run"], is_flag=True, help="Only say which sites would decline the result."),
        Option(["--force", "is_forced"], is_flag=True, help="Grow although sites would decline or miss the rounds."),
        JSON_OPTION,
    ),
    LazyCommand(
        "revert",
        "pool.settings:revert_pool",
        "Start the next round from an earlier revision's weights. No revision is removed.",
        Argument(["revision"], type=COUNT, required=False, help="The revision whose weights to start from."),
        _CREDENTIALS_OPTION,
        Option(["--cancel", "is_cancelled"], is_flag=True, help="Withdraw a revert that has not begun."),
    ),
    LazyCommand(
        "pause",
        "pool.settings:pause_pool",
        "Open no further round. A round that is open now ends as usual.",
        _CREDENTIALS_OPTION,
    ),
    LazyCommand(
        "abort", "pool.settings:abort_round", "End the current round now, without a revision.", _CREDENTIALS_OPTION
    ),
    LazyCommand("resume", "pool.settings:resume_pool", "Open rounds again after `pause`.", _CREDENTIALS_OPTION),
    LazyCommand(
        "upgrade",
        "pool.upgrade:upgrade_pool",
        "Continue the pool under the newest format version. First stop all nodes, and start them with this release.",
        _CREDENTIALS_OPTION,
        Option(["--dry-run", "is_dry_run"], is_flag=True, help="Only check the releases of the nodes and sites."),
        Option(["--force", "is_forced"], is_flag=True, help="Upgrade despite a stopped node, old site or no root key."),
        _ROOT_KEY_OPTION,
        JSON_OPTION,
    ),
)

_OVERSIGHT_COMMANDS = (
    LazyCommand(
        "status",
        "pool.status:show_status",
        "Show the head, the live round, the sites and the health of each node.",
        _CREDENTIALS_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "explain",
        "pool.explain:explain_revision",
        "Show how a revision changed the held-out error, what each delta contributed, and the likely causes.",
        Argument(["revision"], type=POSITIVE_COUNT, required=False, help="By default, the newest."),
        _CREDENTIALS_OPTION,
        Option(
            ["--round", "round_number"], type=POSITIVE_COUNT, help="Explain a round instead, such as a skipped one."
        ),
        Option(
            ["--recompute", "is_recomputed"],
            is_flag=True,
            help="Download the deltas, and recompute the revision without each one.",
        ),
        _CSV_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "events",
        "pool.events:list_events",
        "List every administrative change and every read of other sites' deltas, oldest first.",
        _CREDENTIALS_OPTION,
        Option(
            ["--since"], type=click.DateTime(_TIME_FORMATS), metavar="DATE [TIME]", help="Such as 2027-03-01, in UTC."
        ),
        Option(["--member"], help="Only what this member did or approved, and the changes of it."),
        Option(["--kind", "kinds"], multiple=True, help="Only this kind of event, such as deltas_read."),
        _CSV_OPTION,
        JSON_OPTION,
    ),
    LazyCommand(
        "token",
        "pool.read_token:create_token",
        "Print a read-only token for the dashboard and the metrics. It is valid only while its member's key is.",
        _CREDENTIALS_OPTION,
        Option(["--hours"], type=DurationRange(0, MAX_TOKEN_HOURS), default=24, help="How long the token is valid."),
        Option(["--output", "output_path"], type=FILE, help="Write the token to this owner-only file."),
        Option(["--ca-certificate", "ca_path"], type=FILE, help="Write the certificate that a browser must trust."),
        JSON_OPTION,
    ),
    LazyCommand(
        "export",
        "pool.export:export_history",
        "Write a bundle that an outside auditor can recheck with `coframe replay`. It holds every delta.",
        Argument(["directory"], type=DIRECTORY, help="A new directory, or that of an interrupted export."),
        _CREDENTIALS_OPTION,
        Option(["--first-round"], type=POSITIVE_COUNT, default=1),
        Option(["--last-round"], type=POSITIVE_COUNT, show_default="the newest"),
        Option(
            ["--allow-lost-rounds", "allows_lost_rounds"], is_flag=True, help="Omit the deltas that the pool lacks."
        ),
        JSON_OPTION,
    ),
)

POOL_GROUP = SectionedGroup(
    "pool",
    "Create and administer a pool.",
    {
        "Set-up and recovery": _SETUP_COMMANDS,
        "Keys": _KEY_COMMANDS,
        "Members": _MEMBER_COMMANDS,
        "Rounds": _ROUND_COMMANDS,
        "Oversight": _OVERSIGHT_COMMANDS,
    },
)
