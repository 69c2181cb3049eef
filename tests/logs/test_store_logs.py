"""Logs in a real MinIO server, behind a proxy that injects errors."""

import asyncio
import http.client
import os
import re
import shutil
import ssl
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from ipaddress import ip_address
from urllib.parse import quote

import h5py
import numpy as np
import obstore
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from obstore.store import S3Store

from coframe.datasets import LogError, LogOptions, hdf5, open_logs, store
from coframe.datasets.catalog import Catalog
from coframe.datasets.reader import StoreUnavailableError
from coframe.datasets.store import StoreConfigError, parse_source
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.settings import SiteSettings
from coframe.site.site_logs import SiteLogs
from coframe.storage.blobs.archive import MARKER_PREFIX, S3Archive
from tests.logs import bag_writers, writers
from tests.logs.indexed_writers import list_image_messages
from tests.logs.reading import inspect_logs, run_data_command
from tests.logs.test_large_logs import lower_limits
from tests.logs.test_site_logs import CONFIG, STEM, read_sides
from tests.storage.blobs.s3_server import ACCESS_KEY, BUCKET, SECRET_KEY, S3Server

pytestmark = pytest.mark.slow

MESSAGES = list_image_messages(range(30), range(0, 3000, 100))
WRITERS = {
    "lerobot_v2": writers.write_lerobot_v2,
    "lerobot_v2_images": lambda root: writers.write_lerobot_v2(root, has_images=True),
    "lerobot_v3": writers.write_lerobot_v3,
    "robomimic": writers.write_robomimic,
    "aloha": writers.write_aloha,
    "mcap": lambda root: bag_writers.write_split_bag(root, MESSAGES, messages_per_file=20),
    "sqlite": lambda root: bag_writers.write_rosbag2(root, MESSAGES, "SQLITE3"),
    "sqlite_zstd": lambda root: bag_writers.write_rosbag2(root, MESSAGES, "SQLITE3", "FILE"),
    "rosbag1": lambda root: bag_writers.write_rosbag1(root, MESSAGES),
}


class FaultyProxy(ThreadingHTTPServer):
    """The failing requests get an error status, a closed connection or a cut body, in turn."""

    def __init__(self, target):
        super().__init__(("127.0.0.1", 0), _ProxyHandler)
        self.target, self.is_failing, self.failing_indices = target, False, set()
        self.targets, self.fault_count, self.body_size = [], 0, 0
        self.is_open, self.is_holding = threading.Event(), threading.Event()
        self.is_open.set()
        self.missing_bucket_pattern, self.error_pattern, self.error_status = "^$", "^$", 503
        self.forbidden_targets, self.damaged_pattern = set(), r"damaged\.hdf5$"


class _ProxyHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        proxy = self.server
        if not proxy.is_open.is_set():
            proxy.is_holding.set()
        proxy.is_open.wait()
        is_failing = proxy.is_failing or len(proxy.targets) in proxy.failing_indices
        proxy.targets.append(self.path)
        fault = ("status", "close", "cut")[proxy.fault_count % 3] if is_failing else None
        if self.command == "GET" and re.search(proxy.damaged_pattern, self.path):
            fault = "cut"
        proxy.fault_count += fault is not None
        if re.search(proxy.missing_bucket_pattern, self.path):
            self.send_response(404)
            self.end_headers()
            self.wfile.write(b"<Error><Code>NoSuchBucket</Code></Error>" * (self.command == "GET"))
        elif re.search(proxy.error_pattern, self.path):
            self.send_error(proxy.error_status)
        elif self.path.endswith("forbidden.hdf5") or self.path in proxy.forbidden_targets:
            self.send_error(403)
        elif self.path.endswith("encrypted.hdf5"):  # As for an object with a customer's key.
            self.send_error(400)
        elif fault == "status":
            self.send_error(503)
        elif fault != "close" and not (fault and self.command == "HEAD"):
            with closing(http.client.HTTPConnection(proxy.target)) as connection, suppress(ConnectionError):
                connection.request(self.command, self.path, headers=dict(self.headers))
                body = (response := connection.getresponse()).read()
                proxy.body_size += len(body)
                self.send_response_only(response.status)
                for name, value in response.getheaders():
                    self.send_header(name, value)
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(body[: len(body) // 2] if fault else body)

    do_HEAD = do_GET  # noqa: N815

    def log_message(self, *_):
        pass


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    (s3_server := S3Server(tmp_path_factory.mktemp("minio"))).start()
    yield s3_server
    s3_server.stop()


@pytest.fixture
def proxy(server, monkeypatch):
    with FaultyProxy(server.options["endpoint"].removeprefix("http://")) as faulty_proxy:
        threading.Thread(target=faulty_proxy.serve_forever, args=(0.01,), daemon=True).start()
        for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
            monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{faulty_proxy.server_port}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
        monkeypatch.setattr(store, "MAX_RETRY_COUNT", 0)  # Each injected error reaches the readers.
        clear_caches(monkeypatch)
        yield faulty_proxy
        faulty_proxy.is_open.set()
        faulty_proxy.shutdown()


def write_certificate(directory):
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=store")
    now = datetime.now(UTC)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - timedelta(1), now + timedelta(1))
    builder = builder.add_extension(x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))]), False)
    (directory / "certificate.pem").write_bytes(builder.sign(key, SHA256()).public_bytes(Encoding.PEM))
    (directory / "key.pem").write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))


def clear_caches(monkeypatch):
    store._create_store.cache_clear()
    monkeypatch.setattr(store, "_ranges", store._LruCache(store.MAX_CACHE_SIZE, len))
    monkeypatch.setattr(store, "_statuses", store._LruCache(1000))


def upload_directory(server, directory):
    bucket, prefix = S3Store(BUCKET, config=server.options, client_options={"allow_http": True}), directory.parent.name
    paths = [path for path in directory.rglob("*") if path.is_file()]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda path: bucket.put(f"{prefix}/{path.relative_to(directory)}", path.read_bytes()), paths))
    return parse_source(f"s3://{BUCKET}/{prefix}")


def read_everything(path):
    logs = open_logs(path)
    assert not logs.unreadable and not logs.findings.missing
    arrays = (logs.read_frames(episode, 0, episode.frame_count, (8, 8)) for episode in logs.episodes)
    return [episode.name for episode in logs.episodes], [array.tobytes() for pair in arrays for array in pair]


@pytest.mark.parametrize("name", WRITERS)
def test_store_gives_the_same_episodes_as_a_directory(tmp_path, server, proxy, name):
    (directory := tmp_path / "logs/with space+é").mkdir(parents=True)
    WRITERS[name](directory)
    url = upload_directory(server, directory.parent)
    assert read_everything(url) == read_everything(url / directory.name) == read_everything(directory)


def read_transitions(directory, data):
    """Return all training transitions. Like the daemon, it starts again after a failure of the store."""
    directory.mkdir()
    settings = SiteSettings(data, disclosure=DisclosurePolicy(min_transition_count=0), logs=LogOptions(fps=10))
    with closing(SiteLogs(directory, settings)) as logs:
        while True:
            with suppress(StoreUnavailableError):
                source = logs.select_stem(STEM, CONFIG)
                transitions = source.sample_transitions(source.fill_cache(10**6, b""), b"")
                assert not source.logs.unreadable and not source.logs.findings.exclusions
                rows = zip(transitions.current, transitions.next, transitions.actions, strict=True)
                return {b"".join(map(bytes, row)) for row in rows}


@pytest.mark.parametrize("offsets", [(0, 3), (0, 1)])  # The second also fails the probe of another object.
@pytest.mark.parametrize("name", ["lerobot_v2", "lerobot_v3", "aloha", "mcap"])
def test_injected_errors_change_no_transition(tmp_path, server, proxy, monkeypatch, name, offsets):
    (directory := tmp_path / "logs").mkdir()
    (writers.write_ros2_mcap if name == "mcap" else WRITERS[name])(directory)
    url, expected = upload_directory(server, directory), read_transitions(tmp_path / "local", directory)
    monkeypatch.setattr(store, "BLOCK_SIZE", 16 << 10)
    assert read_transitions(tmp_path / "healthy", url) == expected
    for index in np.unique(np.linspace(0, len(proxy.targets) - 1, 14).astype(int)).tolist():
        clear_caches(monkeypatch)
        proxy.failing_indices = {len(proxy.targets) + index + offset for offset in offsets}
        assert read_transitions(tmp_path / f"site-{index}", url) == expected
    assert proxy.fault_count >= 6


def test_paged_listing_skips_the_files_of_data_sets_and_resumes(tmp_path, server, proxy, monkeypatch):
    (directory := tmp_path / "logs/flat").mkdir(parents=True)
    for index in range(1100):
        (directory / f"{index}.mcap").write_bytes(b"x")
    for name in ("a", "a.b/data/c", "z"):
        writers.write_lerobot_v2(directory.parent / name, (2, 2), has_images=True)
    url, names = upload_directory(server, directory.parent), []
    for source in (directory.parent, url):
        names.append(sorted(name for _, page in Catalog([source]).list_pages() for name in page.decode_names()))
    assert names[0] == names[1] and len(names[0]) == 1103
    assert any("continuation-token" in target for target in proxy.targets)
    lower_limits(monkeypatch)
    catalog = Catalog([url], timeout_s=0)
    assert not catalog.is_complete
    catalog.list_again()
    assert sorted(name for _, page in catalog.list_pages() for name in page.decode_names()) == names[0]


@pytest.mark.parametrize("fault", ["errors", "no reply"])
def test_rounds_sample_while_the_store_fails_and_the_refill_then_continues(tmp_path, server, proxy, monkeypatch, fault):
    writers.write_random_logs(tmp_path / "logs/a.hdf5", 40, 65)
    policy = DisclosurePolicy(min_transition_count=512)
    settings = SiteSettings(upload_directory(server, tmp_path / "logs"), rescan_interval_h=0, disclosure=policy)
    monkeypatch.setattr("coframe.site.site_logs.RESCAN_TIMEOUT_S", 0.2)
    with closing(SiteLogs(tmp_path, settings)) as logs:
        logs.prepare_sample(STEM, CONFIG)
        (source := logs.select_stem(STEM)).wait_for_refill()
        held_out, cached_count = source.sample_held_out(100, 5, b""), source.cached_count
        clear_caches(monkeypatch)
        proxy.is_failing = fault == "errors"
        if fault == "no reply":
            proxy.is_open.clear()
        for index in range(3):
            logs.rescan_if_due()
            logs.prepare_sample(STEM, CONFIG)
            assert len(logs.select_stem(STEM).sample_transitions(512, bytes([index])).current) == 512
            assert source.sample_held_out(100, 5, b"") is held_out and source.cached_count == cached_count
        while fault == "errors" and source.refill_problem is None:
            time.sleep(0.01)
        proxy.is_failing = False
        proxy.is_open.set()
        source.wait_for_refill()
        assert source.cached_count > cached_count and source.refill_problem is None


@pytest.mark.parametrize("fault", ["missing bucket", 403, 404, 503])
def test_deleted_recordings_leave_the_buffer_beside_a_failing_source(tmp_path, server, proxy, monkeypatch, fault):
    for seed, name in enumerate(("failing/a", "working/deleted", "working/kept")):
        writers.write_random_logs(tmp_path / f"logs/{name}.hdf5", 2, seed=seed)
    url = upload_directory(server, tmp_path / "logs")
    policy = DisclosurePolicy(min_transition_count=0)
    settings = SiteSettings([url / "failing", url / "working"], rescan_interval_h=0, disclosure=policy)
    with closing(SiteLogs(tmp_path, settings)) as logs:
        logs.select_stem(STEM, CONFIG).fill_cache(10**6, b"")

        def list_buffered_names():
            return {clip.origin.path.stem for clip in logs.select_stem(STEM)._buffer.clips.values()}

        assert list_buffered_names() == {"a", "deleted", "kept"}
        bucket = S3Store(BUCKET, config=server.options, client_options={"allow_http": True})
        bucket.delete(f"{url.key}/working/deleted.hdf5")
        clear_caches(monkeypatch)
        if fault == "missing bucket":
            proxy.missing_bucket_pattern = "(/|%2F)failing"
        else:
            proxy.error_pattern, proxy.error_status = "(/|%2F)failing", fault
        monkeypatch.setattr("coframe.site.site_logs.RESCAN_TIMEOUT_S", None)
        logs.rescan_if_due()
        assert list_buffered_names() == ({"kept"} if fault == "missing bucket" else {"a", "kept"})


def test_garbage_collection_does_not_wait_for_an_hdf5_read(tmp_path, server, proxy):
    writers.write_random_logs(path := tmp_path / "logs/a.hdf5", 1)
    with h5py.File(path) as file:
        groups = [file["data"]]
    url = upload_directory(server, path.parent) / path.name
    assert url.exists()  # The next request is then a read.
    proxy.is_open.clear()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(hdf5.count_episodes, url)
        proxy.is_holding.wait()
        cycle = [groups.pop()]
        cycle.append(cycle)
        del cycle
        assert len([[] for _ in range(100_000)]) and not future.done()  # These allocations start collections.
        proxy.is_open.set()
        assert future.result() == 1


def test_object_that_is_replaced_while_it_is_open_is_not_mixed(tmp_path, server, proxy):
    (tmp_path / "logs").mkdir()
    (path := tmp_path / "logs/a.bin").write_bytes(bytes(4 * store.BLOCK_SIZE))
    with (upload_directory(server, path.parent) / path.name).open("rb") as file:
        assert file.read(10) == bytes(10) and proxy.body_size == store.BLOCK_SIZE
        path.write_bytes(b"x" * 4 * store.BLOCK_SIZE)
        upload_directory(server, path.parent)
        with pytest.raises(OSError, match="precondition"):
            file.read()


def test_episodes_keep_their_sides_when_the_logs_move_to_a_store(tmp_path, server, proxy):
    writers.write_random_logs(tmp_path / "logs/a.hdf5", 20)
    sides, url = read_sides(tmp_path), upload_directory(server, tmp_path / "logs")
    shutil.rmtree(tmp_path / "logs")
    with closing(SiteLogs(tmp_path, SiteSettings(url, disclosure=DisclosurePolicy(min_transition_count=0)))) as logs:
        held_out = logs.select_stem(STEM, CONFIG).sample_held_out(10**6, 5, b"")
    assert {frame.tobytes() for frame in held_out.frame_features.reshape(-1, STEM.feature_width)} == sides[1]


def test_hdf5_link_in_a_store_is_named_and_not_followed(tmp_path, server, proxy):
    writers.write_random_logs(path := tmp_path / "logs/a.hdf5", 2)
    writers.write_random_logs(tmp_path / "other.hdf5", 2, seed=1)
    with h5py.File(path, "a") as file:
        del file["data/demo_1"]
        file["data/demo_1"] = h5py.ExternalLink(str(tmp_path / "other.hdf5"), "data/demo_0")
    logs = open_logs(upload_directory(server, path.parent))
    assert logs.episode_count == 1 and "must hold its own datasets" in logs.unreadable[0]


def test_forbidden_object_is_named_and_costs_no_other(tmp_path, server, proxy):
    for seed, name in enumerate(("a", "forbidden")):
        writers.write_random_logs(tmp_path / f"logs/{name}.hdf5", 2, seed=seed)
    with closing(SiteLogs(tmp_path, SiteSettings(upload_directory(server, tmp_path / "logs")))) as site_logs:
        logs = site_logs.select_stem(STEM, CONFIG).logs
    assert logs.episode_count == 2 and "forbidden.hdf5" in logs.unreadable[0] and "403" in logs.unreadable[0]


def put_raw_object(server, key, content=b""):
    """obstore refuses to send such keys, but signs an endpoint that ends with one."""
    options = server.options | {"endpoint": f"{server.options['endpoint']}/{BUCKET}/{quote(key)}#"}
    url = obstore.sign(
        S3Store(BUCKET, config=options, virtual_hosted_style_request=True), "PUT", "", timedelta(hours=1)
    )
    request = urllib.request.Request(url.partition("#")[0], content, method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()


@pytest.mark.parametrize("names", [("damaged",), ("encrypted",), ("1_damaged", "2_damaged", "3_encrypted")])
def test_object_that_the_store_cannot_serve_is_named_and_costs_no_other(tmp_path, server, proxy, names):
    for seed, name in enumerate(("intact/a", *(f"faulty/{name}" for name in names))):
        writers.write_random_logs(tmp_path / f"logs/{name}.hdf5", 2, seed=seed)
    logs = open_logs(upload_directory(server, tmp_path / "logs"))
    assert logs.episode_count == 2
    assert all(f"{name}.hdf5" in message for name, message in zip(names, logs.unreadable, strict=True))


def test_store_that_lists_but_serves_no_object_is_unavailable(tmp_path, server, proxy):
    for seed in range(2):
        writers.write_random_logs(tmp_path / f"logs/{seed}.hdf5", 2, seed=seed)
    url = upload_directory(server, tmp_path / "logs")
    proxy.damaged_pattern = r"^[^?]*$"
    with pytest.raises(StoreUnavailableError):
        open_logs(url)


def test_keys_that_the_client_cannot_parse_cost_no_other(tmp_path, server, proxy):
    for seed, name in enumerate(("A +é", "z", "run.hdf5/0")):
        writers.write_random_logs(tmp_path / f"logs/{name}.hdf5", 2, seed=seed)
    for index in range(1100):
        (tmp_path / f"logs/n{index}.txt").write_bytes(b"x")
    url = upload_directory(server, tmp_path / "logs")
    for name, content in (("Icon\r", b""), ("a\tb.hdf5", b"x"), ("run.hdf5/", b"")):
        put_raw_object(server, f"{url.key}/{name}", content)
    logs = open_logs(url)
    assert logs.episode_count == 6 and logs.findings.ignored_files.total() == 1101
    assert len(logs.unreadable) == 1 and "'a\\tb.hdf5'; rename it" in logs.unreadable[0]


def test_archive_lists_its_objects_beside_a_key_that_the_client_cannot_parse(server, proxy):
    async def list_markers():
        archive = S3Archive(server.url, server.options)
        for name in ("A", "z"):
            await archive.write_marker(name)
        return await archive.list_markers()

    put_raw_object(server, f"pool/{MARKER_PREFIX}/Icon\r")
    assert asyncio.run(list_markers()) == {"A", "z"}


def test_directory_marker_with_the_suffix_of_a_log_is_no_log(tmp_path, server, proxy):
    writers.write_random_logs(tmp_path / "logs/run.hdf5/0.hdf5", 2)
    url = upload_directory(server, tmp_path / "logs")
    put_raw_object(server, f"{url.key}/run.hdf5/")
    assert read_everything(url) == read_everything(url / "run.hdf5") == read_everything(tmp_path / "logs")


def test_policy_for_the_keys_below_the_prefix_suffices(tmp_path, server, proxy):
    writers.write_random_logs(tmp_path / "logs/data/a.hdf5", 2)
    url = upload_directory(server, tmp_path / "logs")
    # With a condition on the listing's prefix, Amazon S3 also answers 403 for an absent key.
    proxy.forbidden_targets = {f"/{BUCKET}/{url.key}", f"/{BUCKET}/{url.key}/meta/info.json"}
    assert read_everything(url) == read_everything(tmp_path / "logs")


def test_standard_variables_that_hold_no_url_are_accepted(tmp_path, server, proxy, monkeypatch):
    writers.write_random_logs(tmp_path / "logs/a.hdf5", 2)
    monkeypatch.setenv("AWS_STS_REGIONAL_ENDPOINTS", "regional")
    monkeypatch.setenv("AWS_USE_FIPS_ENDPOINT", "false")
    assert open_logs(upload_directory(server, tmp_path / "logs")).episode_count == 2


def test_private_certificate_authority_is_named_and_then_trusted(tmp_path, server, proxy, monkeypatch):
    writers.write_random_logs(tmp_path / "logs/a.hdf5", 2)
    put_raw_object(server, f"{(url := upload_directory(server, tmp_path / 'logs')).key}/Icon\r")
    write_certificate(tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "certificate.pem", tmp_path / "key.pem")
    with FaultyProxy(proxy.target) as tls_proxy:
        tls_proxy.socket = context.wrap_socket(tls_proxy.socket, server_side=True)
        threading.Thread(target=tls_proxy.serve_forever, args=(0.01,), daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"https://127.0.0.1:{tls_proxy.server_port}")
        try:
            with pytest.raises(StoreUnavailableError, match="invalid TLS certificate"):
                open_logs(url)
            monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / "certificate.pem"))
            assert open_logs(url).episode_count == 2
        finally:
            tls_proxy.shutdown()


def test_commands_take_urls(tmp_path, server, proxy):
    writers.write_lerobot_v3(tmp_path / "logs")
    url = upload_directory(server, tmp_path / "logs")
    assert inspect_logs(url)[0] == inspect_logs(tmp_path / "logs")[0]
    for name, path in (("local", tmp_path / "logs"), ("store", url)):
        assert run_data_command("preview", path, "--output-directory", tmp_path / name).exit_code == 0
    assert (tmp_path / "local/frames.png").read_bytes() == (tmp_path / "store/frames.png").read_bytes()


@pytest.mark.parametrize(
    ("url", "variables", "error_type", "message"),
    [
        (f"s3://{BUCKET}/absent", {}, LogError, f"s3://{BUCKET}/absent does not exist"),
        ("s3://absent-bucket/logs", {}, LogError, "s3://absent-bucket/logs does not exist"),
        ("s3://absent-bucket", {}, LogError, "s3://absent-bucket does not exist"),
        (f"s3://{BUCKET}/logs", {"AWS_SECRET_ACCESS_KEY": "wrong"}, StoreUnavailableError, "403 Forbidden"),
        (f"s3://{BUCKET}/logs", {"AWS_ENDPOINT_URL": "127.0.0.1:1"}, StoreConfigError, "expected http://HOST"),
    ],
)
def test_wrong_url_or_variable_names_the_cause(proxy, monkeypatch, url, variables, error_type, message):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    with pytest.raises(error_type, match=message):
        open_logs(parse_source(url))


def test_no_client_is_created_without_credentials(monkeypatch):
    monkeypatch.setattr("obstore.store.S3Store", None)
    with pytest.raises(StoreConfigError, match="set AWS_ACCESS_KEY_ID"):
        store._create_store(BUCKET, (("AWS_ENDPOINT_URL", "http://127.0.0.1:1"), ("AWS_SKIP_SIGNATURE", "false")))
