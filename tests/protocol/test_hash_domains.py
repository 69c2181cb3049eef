import importlib
from collections import Counter
from pathlib import Path

import coframe
from coframe.protocol.encoding import HashedMessage, hash_message
from coframe.protocol.rounds import Receipt

# Stored hashes and signatures of releases 0.1.0 to 0.4.0 use these domains.
RELEASED_DOMAINS = {
    *("BackupManifest", "BackupState", "BundleManifest", "Commitment", "Cosignature", "EntryLeaf", "Evidence"),
    *("PoolSettings", "Receipt", "Recipe", "Revision", "RoundRecord", "RoundReport", "RoundResult", "SiteEntry"),
    "Submission",
}


def list_hashed_types() -> list[type[HashedMessage]]:
    root = Path(coframe.__file__).parent
    for path in root.rglob("*.py"):
        if "(HashedMessage" in path.read_text():
            importlib.import_module(".".join(path.relative_to(root.parent).with_suffix("").parts))
    return [item for item in HashedMessage.__subclasses__() if item.__module__.startswith("coframe.")]


def test_each_type_declares_a_unique_domain():
    counts = Counter(item.hash_domain for item in list_hashed_types())
    assert [domain for domain, count in counts.items() if count > 1] == []


def test_released_domains_are_kept():
    assert RELEASED_DOMAINS - {item.hash_domain for item in list_hashed_types()} == set()


def test_class_name_does_not_change_the_hash():
    class RenamedReceipt(Receipt, frozen=True):
        pass

    fields = 1, "north", "11" * 32
    assert hash_message(RenamedReceipt(*fields)) == hash_message(Receipt(*fields))
