import selectors
import socket

import huggingface_hub.constants

from coframe.cli.encoder import _read_model_file


def test_download_accepts_a_timeout_that_stands_for_none(tmp_path, monkeypatch):
    def download_file(_model, name):
        with selectors.DefaultSelector() as selector, socket.socket(type=socket.SOCK_DGRAM) as connection:
            selector.register(connection, selectors.EVENT_WRITE)
            selector.select(huggingface_hub.constants.HF_HUB_ETAG_TIMEOUT)  # As the client does for a new connection.
        (tmp_path / name).write_bytes(b"content")
        return tmp_path / name

    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_ETAG_TIMEOUT", 1_500_000_000)
    monkeypatch.setattr(huggingface_hub, "hf_hub_download", download_file)
    assert _read_model_file("owner/model", "config.json") == b"content"
