"""Time a site's commands with two sources, `[sampling]` and `--metrics-address`, in directories and in a local MinIO.

Each source has half of the episodes, which are small HDF5 files. `minio` must be on PATH.
"""

import argparse
import os
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from obstore.store import S3Store

from benchmarks.sites.large_logs import COFRAME, run_command, start_pool, write_files
from coframe.site.state import read_state
from tests.storage.blobs.s3_server import ACCESS_KEY, BUCKET, SECRET_KEY, S3Server

CASES = (("directory", 40), ("directory", 200_000), ("minio", 40), ("minio", 4000))
SOURCE_NAMES = ("north", "south")


def time_command(*arguments: object) -> str:
    start = time.monotonic()
    run_command(*arguments)
    return f"{time.monotonic() - start:.1f}"


def create_sources(root: Path, server: S3Server, location: str, episode_count: int) -> list[str]:
    write_files(root, root / "files", episode_count)
    store, prefix = S3Store(BUCKET, client_options={"allow_http": True}, **server.options), f"logs-{episode_count}"

    def add_file(index: int) -> None:
        path, key = root / f"files/episode_{index}.hdf5", f"{prefix}/{SOURCE_NAMES[index % 2]}/{index}.hdf5"
        if location == "minio":
            store.put(key, path)
        else:
            (root / key).parent.mkdir(parents=True, exist_ok=True)
            os.link(path, root / key)

    with ThreadPoolExecutor(4 if location == "minio" else 1) as executor:
        list(executor.map(add_file, range(episode_count)))
    return [f"{f's3://{BUCKET}' if location == 'minio' else root}/{prefix}/{name}" for name in SOURCE_NAMES]


def time_daemon(site: Path, port: int) -> list[str]:
    """Return the seconds until the first receipt, and the milliseconds of /metrics and of /health."""
    opener, start = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.monotonic()
    with subprocess.Popen([*COFRAME, "site", "run", "-d", site, "--metrics-address", f"127.0.0.1:{port}"]) as process:
        try:
            while not ((pending := read_state(site).pending) and pending.receipt):
                if process.poll() is not None:
                    raise RuntimeError(f"the site exited with code {process.returncode}")
                time.sleep(0.05)
            times = [f"{time.monotonic() - start:.0f}"]
            for page in ("metrics", "health"):
                start = time.monotonic()
                opener.open(f"http://127.0.0.1:{port}/{page}").close()
                times.append(f"{1000 * (time.monotonic() - start):.0f}")
            return times
        finally:
            process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7600)
    port = parser.parse_args().port
    print("| Logs | Episodes | join, s | apply, s | Receipt, s | /metrics, ms | /health, ms | status, s |")
    print("|---" * 8 + "|")
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (server := S3Server(root / "minio")).start()
        stack.callback(server.stop)
        keys = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}
        os.environ.update(keys, AWS_ENDPOINT_URL=server.options["endpoint"])
        write_files(root, root / "public", 40)
        start_pool(stack, root, root / "public", port, [f"{location}{count}" for location, count in CASES])
        for location, count in CASES:
            site, (north, south) = root / f"{location}{count}", create_sources(root, server, location, count)
            [invitation], limit = root.glob(f"invitations/{site.name}-*"), 0 if count < 1000 else 128_000
            arguments = "-d", site, "--data", north, "--data", south, "--min-transition-count", limit
            times = [time_command("site", "join", invitation, *arguments)]
            with (site / "site.toml").open("a") as file:
                file.write(f'\n[sampling]\nhalf_life_days = 30\nsource_weights = {{ "{north}" = 3 }}\n')
            times += [time_command("site", "apply", "-d", site, "--reset-inputs"), *time_daemon(site, port + 50)]
            times.append(time_command("site", "status", "-d", site))
            print(f"| {location} | {count:,} | {' | '.join(times)} |", flush=True)


if __name__ == "__main__":
    main()
