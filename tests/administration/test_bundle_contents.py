"""A bundle has no file that its replay does not read, since a replay refuses such a file."""

from unittest.mock import AsyncMock, Mock

import pytest

from coframe.replay import bundle


@pytest.mark.parametrize(("model", "expected"), [("earlier model", []), (None, ["genesis assets"])])
async def test_only_an_upgrade_exports_the_assets_of_the_genesis(monkeypatch, model, expected):
    monkeypatch.setattr(bundle, "list_converted_weights", lambda *_: [(Mock(weights="base"), None)])
    monkeypatch.setattr(bundle, "find_revision_model", lambda *_: model)
    read_config = AsyncMock(side_effect=[Mock(list_blobs=lambda: ["assets"]), Mock(assets="genesis assets")])
    blobs = await bundle._list_indirect_blobs(Mock(), Mock(revisions=[Mock()]), read_config)
    assert blobs == ["assets", "base", *expected]
