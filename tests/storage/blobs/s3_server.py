"""A local MinIO server with test keys."""

import os
import shutil
import subprocess
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

import pytest

from coframe.admin.ports import allocate_loopback_address

BUCKET = "archive"
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"


class S3Server:
    def __init__(self, directory: Path) -> None:
        if shutil.which("minio") is None:
            pytest.skip("minio is not on PATH")
        self._directory = directory
        (directory / "data" / BUCKET).mkdir(parents=True)
        self._address = f"127.0.0.1:{allocate_loopback_address().api_port}"
        self.url = f"s3://{BUCKET}/pool"
        self.options = {
            "endpoint": f"http://{self._address}",
            "region": "us-east-1",
            "access_key_id": ACCESS_KEY,
            "secret_access_key": SECRET_KEY,
        }

    def start(self) -> None:
        variables = {"ROOT_USER": ACCESS_KEY, "ROOT_PASSWORD": SECRET_KEY, "BROWSER": "off", "UPDATE": "off"}
        self._process = subprocess.Popen(
            ["minio", "server", "--quiet", "--address", self._address, str(self._directory / "data")],
            env={"PATH": os.environ["PATH"], "HOME": str(self._directory), "CI": "true"}
            | {f"MINIO_{name}": value for name, value in variables.items()},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while self._process.poll() is None:
            with suppress(OSError), opener.open(f"http://{self._address}/minio/health/cluster", timeout=5):
                return
            time.sleep(0.05)
        raise RuntimeError(f"minio exited with code {self._process.returncode}")

    def stop(self) -> None:
        self._process.kill()
        self._process.wait()
