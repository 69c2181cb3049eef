import pytest
from msgspec.structs import replace

from coframe.formats import get_round_format
from coframe.protocol.data_keys import DataKey
from coframe.protocol.encoding import encode_message, hash_bytes, hash_message
from coframe.protocol.entry_proofs import EntryIndex, EntryProof
from coframe.protocol.errors import IntegrityError
from coframe.protocol.hash_tree import HashTree, is_included
from coframe.protocol.members import Standing
from coframe.protocol.record_rules import VERSION_3_RECORDS
from coframe.protocol.report_proofs import ReportIndex, ReportProof
from coframe.protocol.rounds import Receipt, RoundReport
from tests.release import vectors


def build_report(names: list[str]) -> RoundReport:
    signed = vectors.SUBMISSION.commitment
    commitments = (replace(signed.message, participant=name) for name in names)
    submissions = tuple(replace(vectors.SUBMISSION, commitment=replace(signed, message=item)) for item in commitments)
    return replace(vectors.REPORT_2, submissions=submissions)


def build_index(site_count: int, version: int) -> ReportIndex | EntryIndex:
    """The sites are named 0001, 0003 and so on."""
    report = build_report([f"{2 * index + 1:04}" for index in range(site_count)])
    return get_round_format(version).records.index_type(report)


def build_receipt(name: str) -> Receipt:
    return Receipt(1, name, hash_message(replace(vectors.COMMITMENT, participant=name)))


@pytest.mark.parametrize("leaf_count", [1, 2, 3, 6, 7, 8, 13])
def test_inclusion_proof_binds_the_leaf_its_index_and_the_count(leaf_count: int) -> None:
    leaves = [hash_bytes(bytes([index])) for index in range(leaf_count)]
    tree = HashTree(leaves)
    for index, leaf in enumerate(leaves):
        proof = tree.prove_inclusion(index)
        valid_claims = [
            (claimed_leaf, claimed_index, claimed_count)
            for claimed_leaf in leaves
            for claimed_index in range(16)
            for claimed_count in range(16)
            if is_included(claimed_leaf, replace(proof, leaf_index=claimed_index), claimed_count, tree.root)
        ]
        assert valid_claims == [(leaf, index, leaf_count)]
        assert not is_included(leaf, replace(proof, siblings=(*proof.siblings, leaf)), leaf_count, tree.root)


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("site_count", [0, 1, 2, 5])
def test_every_receipt_has_a_proof_of_its_entry_or_absence(site_count: int, version: int) -> None:
    index = build_index(site_count, version)
    submissions = index.report.submissions
    rules = get_round_format(version).records
    accepted_hash = rules.hash_accepted_commitments(entry.commitment.message for entry in submissions)
    for number in range(2 * site_count + 1):
        proof = index.prove_receipt(receipt := build_receipt(f"{number:04}"))
        entry = proof.verify_submission(index.build_summary(), receipt)
        assert entry == (submissions[number // 2] if number % 2 else None)
        if entry is not None:
            assert is_included(receipt.commitment_hash, proof.acceptance, site_count, accepted_hash)
        replaced = replace(receipt, commitment_hash="7" * 64)
        assert index.prove_receipt(replaced).verify_submission(index.build_summary(), replaced) is None


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("shown_indices", [(), (0,), (2,), (0, 2)])
def test_absence_of_a_listed_site_cannot_be_proven(shown_indices: tuple[int, ...], version: int) -> None:
    index, receipts = build_index(3, version), [build_receipt(name) for name in ("0001", "0003", "0005")]
    if version == 3:
        receipts.sort(key=lambda receipt: receipt.commitment_hash)
    shown = [index.prove_receipt(receipts[leaf_index]) for leaf_index in shown_indices]
    if version == 2:
        proof = ReportProof(tuple(item.entries[0] for item in shown), None)
    else:
        proof = EntryProof(tuple(item.leaves[0] for item in shown), None, None)
    with pytest.raises(IntegrityError, match=r"neither the entry of .* nor both adjacent entries"):
        proof.verify_submission(index.build_summary(), receipts[1])


def test_altered_version_2_entry_is_refused() -> None:
    index = build_index(3, 2)
    (entry,) = index.build_proof("0003").entries
    altered = replace(entry, submission=replace(entry.submission, answers=()))
    with pytest.raises(IntegrityError, match="entry 1 of the proof does not hash to root"):
        ReportProof((altered,), None).verify_submission(index.build_summary(), build_receipt("0003"))


@pytest.mark.parametrize("changes", [{"penalty": 1}, {"next_penalty": 1}, {"standing": Standing(1)}])
def test_altered_version_3_entry_is_refused(changes: dict[str, object]) -> None:
    index, receipt = build_index(3, 3), build_receipt("0003")
    proof = index.build_proof("0003")
    altered, (proven,) = replace(proof, entry=replace(proof.entry, **changes)), proof.leaves
    with pytest.raises(IntegrityError, match="entry does not hash to"):
        altered.verify_submission(index.build_summary(), receipt)
    rehashed = replace(proven, leaf=replace(proven.leaf, entry_hash=hash_message(altered.entry)))
    with pytest.raises(IntegrityError, match="does not hash to root"):
        replace(altered, leaves=(rehashed,)).verify_submission(index.build_summary(), receipt)


def test_proof_of_absence_names_nobody_in_version_3() -> None:
    index = EntryIndex(build_report(["east", "west"]))
    proof = index.prove_receipt(build_receipt("north"))
    assert proof.leaves and b"east" not in encode_message(proof) and b"west" not in encode_message(proof)


@pytest.mark.parametrize("version", [2, 3])
def test_proof_size_is_logarithmic(version: int) -> None:
    small, large = (len(encode_message(build_index(count, version).build_proof("0001"))) for count in (400, 4000))
    assert large < 1.25 * small < 4000


def test_sizes_of_rosters_and_reports_do_not_tell_which_site_is_absent() -> None:
    names, roster_sizes, report_sizes = ["site" + "x" * length for length in range(20)], set(), set()
    for absent_name in names:
        present = [name for name in names if name != absent_name]
        roster = VERSION_3_RECORDS.build_roster(dict.fromkeys(present, vectors.KEY.public_key), vectors.DATA_KEY)
        roster_sizes.add(len(encode_message(roster)))
        report_sizes.add(
            len(encode_message(VERSION_3_RECORDS.complete_report(build_report(present), {absent_name: 1})))
        )
    assert (len(roster_sizes), len(report_sizes)) == (1, 1)


def test_hashes_of_rosters_and_reports_do_not_confirm_a_guess() -> None:
    keys, report = {"north": vectors.KEY.public_key}, build_report([])
    first, second, guess = (
        VERSION_3_RECORDS.build_roster(keys, key) for key in (vectors.DATA_KEY, vectors.DATA_KEY, DataKey(1, b"x" * 32))
    )
    assert first == second != guess
    assert VERSION_3_RECORDS.complete_report(report, {}) != VERSION_3_RECORDS.complete_report(report, {})
