"""Region keys on real nodes: an upgrade creates them, and an audit passes only with the proofs of its seeds."""

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin.root_key import create_root_key, get_root_key_path
from coframe.protocol import key_changes, vrf
from coframe.protocol.challenges import compute_seed
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import CoframeError, Reason
from coframe.protocol.sealing import KeySetSecrets
from coframe.site import client
from tests.support.blocking_pool import start_pool
from tests.support.definitions import create_short_definition

pytestmark = pytest.mark.xdist_group("region_keys")


def test_upgrade_creates_the_region_keys_that_a_key_set_of_0_5_0_lacks(tmp_path, monkeypatch):
    def omit_region_keys(*fields, **options) -> KeySetSecrets:
        return replace(KeySetSecrets(*fields, **options), region_keys=UNSET)

    monkeypatch.setattr(key_changes, "KeySetSecrets", omit_region_keys)
    with start_pool(tmp_path, create_short_definition(1, format_version=5), 3) as pool:
        monkeypatch.undo()
        pool.add_site("site")
        assert pool.run_round().record.version == 5

        offline_path = get_root_key_path(pool.admin_directory).rename(tmp_path / "offline.json")
        create_root_key(other_path := tmp_path / "other.json")
        for options in (["--dry-run"], []):
            with pytest.raises(
                CoframeError, match="keeps its format version, because the region keys need the root key"
            ):
                pool.run_command("upgrade", *options)
            with pytest.raises(CoframeError, match=r"other\.json"):
                pool.run_command("upgrade", "--root-key", other_path, *options)
        root_key = offline_path.read_bytes()
        assert "Nothing was changed" in pool.run_command("upgrade", "--root-key", offline_path, "--dry-run")
        assert offline_path.read_bytes() == root_key
        pool.run_command("upgrade", "--root-key", offline_path)
        report = pool.run_round()
        assert (report.record.version, len(report.record.region_keys or ())) == (FORMAT_VERSION, 3)
        assert report.revision is not None


def test_correct_answer_to_a_seed_of_the_sites_own_choice_fails_the_audit(tmp_path, monkeypatch):
    """The site replaces one region's proof of the last seed with one under its own key, and answers that seed."""
    compute_answer = client.PreparedSubmission.compute_answer

    def answer_own_seed(submission, challenge):
        if challenge.exchange_index < 2 or submission.commitment.message.participant != "forger":
            return compute_answer(submission, challenge)
        proof = vrf.create_proof(bytes(32), b"input") + bytes.fromhex(challenge.proofs[2])[vrf.PROOF_SIZE :]
        answer = submission._prover.answer(2, compute_seed(proof))
        return b"".join((answer, bytes.fromhex("".join(challenge.proofs[:2])), proof))

    monkeypatch.setattr(client.PreparedSubmission, "compute_answer", answer_own_seed)
    with start_pool(tmp_path, create_short_definition(1), 3) as pool:
        for name in ("forger", "honest"):
            pool.add_site(name)
        refusal, other_refusal = (item.verdict.refusal for item in pool.run_round().submissions)
    assert (refusal.reason, other_refusal) == (Reason.AUDIT_FAILED, None)
    assert "the last answer's proofs" in refusal.message
