"""One wrong value in an administrator's or a site's command. ``benchmarks/faults/operator_mistakes.py`` covers the
nodes."""

from collections.abc import Iterator
from pathlib import Path

from blake3 import blake3

from .processes import LocalPool, print_step
from .scenarios import check_command
from .stepped_pool import SteppedPool

PROTECTED_PATTERNS = (
    *(f"{pool}/{name}" for pool in ("pool", "foreign") for name in ("admin/*", "authority/*", "node-?/keys/*")),
    *("pool/node-?/node.toml", "site-?/credentials.json", "backup/backup.json", "bundle/manifest.json"),
)
REFUSED_COMMANDS = (
    "pool init pool",
    "pool init pool/node-0",
    "pool init backup",
    "pool backup pool",
    "pool backup pool/node-0/data",
    "pool backup bundle",
    "pool backup archive",
    "pool export backup",
    "pool export pool/node-1",
    "pool restore backup pool --output-directory pool",
    "pool restore backup pool --output-directory backup",
    "pool restore backup foreign --output-directory restored",
    "pool restore bundle pool --output-directory restored",
    "pool replace-node pool 1 --output-directory pool/node-2",
    "pool replace-node pool 1 --output-directory pool/node-1",
    "pool replace-node pool 3 --output-directory replacement",
    "pool replace-node pool 1 --output-directory replacement --host 127.0.0.1:{port}",
    "pool replace-node foreign 0 --output-directory replacement --host 127.0.0.1:7400",
    "pool add-node foreign",
    "pool add-node pool --nodes 4",
    "pool add-node pool --host 127.0.0.1:{port} --host 127.0.0.1:7400",
    "pool add-node pool --host 127.0.0.1:7400 --host 127.0.0.1:7402",
    "pool add-node pool --host 127.0.0.1:65534 --host 127.0.0.1:7400",
    "pool remove-node foreign",
    "pool remove-node pool --nodes 0",
    "pool revoke admin",
    "pool enroll admin --reissue",
    "pool enroll site-1 --role auditor",
    "pool revert 99",
    "pool configure --set rounds.quorum=0",
    "pool configure --set rounds.quorum=80",
    "pool configure --set rounds.deadline_s=0",
    "pool configure --set rounds.challenge_timeout_s=0",
    "pool configure --set recipe.local_steps=0",
    "pool configure --set gates.momentum=9",
    "pool configure --validation-logs backup",
    "pool configure pool/node-0/node.toml",
    "site join {invitation} -d site-0 --data site-0.hdf5",
    "site join {invitation} -d pool/admin --data site-0.hdf5",
    "site run -d site-0 --rounds 1",
    "node run pool/node-0",
    "cluster up pool",
)


def hash_files(directory: Path) -> dict[Path, str]:
    paths = (path for pattern in PROTECTED_PATTERNS for path in directory.glob(pattern))
    return {path: blake3(path.read_bytes()).hexdigest() for path in paths if path.is_file()}


def check_mistakes(pool: LocalPool) -> Iterator[str]:
    """Each command is refused without a traceback and changes no key or setting. Then a round must publish."""
    stepped = SteppedPool(pool)
    yield from stepped.run_round()
    for command in ("pool init foreign --nodes 3 --local-steps 100", "pool backup backup", "pool export bundle"):
        pool.run_command(*command.split())
    pool.run_command("pool", "enroll", "newcomer")
    (invitation,) = pool.directory.glob("invitations/newcomer-*.json")
    port = pool.create_administrator().node_urls[0].rpartition(":")[2]
    for template in REFUSED_COMMANDS:
        hashes, command = hash_files(pool.directory), template.format(port=port, invitation=invitation)
        print_step(command)
        yield from check_command(pool, command, succeeds=False)
        if changes := {path for path, _ in hashes.items() - hash_files(pool.directory).items()}:
            yield f"{command} changed {sorted(changes)}"
    yield from stepped.run_round()
    yield from check_command(pool, "replay -c auditor")
