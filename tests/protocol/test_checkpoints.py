"""The encryption of a checkpoint, and the merge of its members."""

from itertools import permutations

from msgspec.structs import replace

from coframe.client.attempt import MAX_REPLY_BYTES
from coframe.protocol.checkpoints import (
    CHECKPOINT_REVISION_COUNT,
    MAX_CHECKPOINT_SIZE,
    Checkpoint,
    decrypt_checkpoint,
    encrypt_checkpoint,
    merge_members,
)
from coframe.protocol.data_keys import DataKey
from coframe.protocol.encoding import decode_message
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import KeyChange, Member, Role, Standing
from tests.release.vectors import DATA_KEY, GENESIS, read_vector

CHECKPOINT = decode_message(read_vector("backup", "Checkpoint"), Checkpoint)


def test_only_the_pool_decrypts_an_intact_checkpoint() -> None:
    encrypted = encrypt_checkpoint(DATA_KEY, CHECKPOINT)
    assert decrypt_checkpoint(DATA_KEY, encrypted) == CHECKPOINT and b"north" not in encrypted.ciphertext
    assert decrypt_checkpoint(DataKey(1, b"x" * 32), encrypted) is None
    assert decrypt_checkpoint(DATA_KEY, replace(encrypted, ciphertext=encrypted.ciphertext[:-1])) is None
    assert decrypt_checkpoint(DATA_KEY, replace(encrypted, tag="0" * 64)) is None


def test_size_shows_no_offense_and_no_name() -> None:
    name = "n" * 128
    changed = replace(
        CHECKPOINT, members=(Member(name),), standings={name: Standing(3)}, history=GateHistory({name: 70_000})
    )
    assert len({len(encrypt_checkpoint(DATA_KEY, item).ciphertext) for item in (CHECKPOINT, changed)}) == 1


def test_size_shows_no_name_for_any_revision_count() -> None:
    for revision_count in range(CHECKPOINT_REVISION_COUNT + 1):
        checkpoint = replace(CHECKPOINT, revisions=(GENESIS,) * revision_count)
        changed = replace(checkpoint, members=(Member("n" * 128),), standings={"n" * 128: Standing(3)})
        assert len({len(encrypt_checkpoint(DATA_KEY, item).ciphertext) for item in (checkpoint, changed)}) == 1


def test_merge_keeps_the_newest_key_and_every_revocation_in_any_order() -> None:
    invited = Member("north", invitation_hash="0" * 64)
    reissued = replace(invited, invitation_hash="2" * 64, key_change=KeyChange(5, 1))
    versions = [invited, replace(invited, public_key="1" * 64, is_revoked=True), reissued]
    for ordered in permutations(versions):
        members: dict[str, Member] = {}
        for member in ordered:
            members = merge_members(members, [member])
        assert members == {"north": replace(reissued, is_revoked=True)}


def test_role_that_reads_least_wins_a_tie() -> None:
    site = Member("north", public_key="1" * 64)
    for known, member in permutations([site, replace(site, role=Role.AUDITOR)]):
        assert merge_members({"north": known}, [member]) == {"north": site}


def test_restored_pool_accepts_any_checkpoint_that_a_client_can_download() -> None:
    assert MAX_CHECKPOINT_SIZE >= MAX_REPLY_BYTES
