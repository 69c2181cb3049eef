import pytest
from msgspec.structs import replace

from coframe.protocol.encoding import encode_message, hash_bytes, hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.hash_tree import HashTree, is_included
from coframe.protocol.report_proofs import ReportIndex, ReportProof, build_round_result, verify_report_proof
from coframe.protocol.rounds import RoundReport, RoundResult, hash_accepted_commitments
from tests.release import vectors


def build_report(site_count: int) -> tuple[RoundReport, RoundResult]:
    """The sites are named 0001, 0003 and so on."""
    signed = vectors.SUBMISSION.commitment
    commitments = (replace(signed.message, participant=f"{2 * index + 1:04}") for index in range(site_count))
    submissions = tuple(replace(vectors.SUBMISSION, commitment=replace(signed, message=item)) for item in commitments)
    report = replace(vectors.REPORT, record=replace(vectors.RECORD, version=2), submissions=submissions, version=2)
    return report, build_round_result(report, vectors.RESULT.report, vectors.GENESIS)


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


@pytest.mark.parametrize("site_count", [0, 1, 2, 5])
def test_every_name_has_a_proof_of_its_entry_or_absence(site_count: int) -> None:
    report, result = build_report(site_count)
    accepted_hash = hash_accepted_commitments((entry.commitment.message for entry in report.submissions), 2)
    for number in range(2 * site_count + 1):
        proof = ReportIndex(report).build_proof(f"{number:04}")
        entry = verify_report_proof(proof, result, f"{number:04}")
        assert entry == (report.submissions[number // 2] if number % 2 else None)
        if entry is not None:
            assert is_included(hash_message(entry.commitment.message), proof.acceptance, site_count, accepted_hash)


@pytest.mark.parametrize("shown_names", [(), ("0001",), ("0005",), ("0001", "0005")])
def test_absence_of_a_listed_site_cannot_be_proven(shown_names: tuple[str, ...]) -> None:
    report, result = build_report(3)
    entries = tuple(ReportIndex(report).build_proof(name).entries[0] for name in shown_names)
    with pytest.raises(IntegrityError, match="neither the entry of '0003' nor both adjacent entries"):
        verify_report_proof(ReportProof(entries, None), result, "0003")


def test_altered_entry_is_refused() -> None:
    report, result = build_report(3)
    (entry,) = ReportIndex(report).build_proof("0003").entries
    altered = replace(entry, submission=replace(entry.submission, answers=()))
    with pytest.raises(IntegrityError, match="entry 1 does not hash to root"):
        verify_report_proof(ReportProof((altered,), None), result, "0003")


def test_proof_size_is_logarithmic() -> None:
    small, large = (
        len(encode_message(ReportIndex(build_report(count)[0]).build_proof("0001"))) for count in (400, 4000)
    )
    assert large < 1.25 * small < 4000
