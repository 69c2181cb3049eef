"""The frozen verifier on the transcript that release 0.1.0 stored. Replay compares a refusal's message too."""

import numpy as np

from coframe.formats.loading import ContextLoader
from coframe.protocol.encoding import decode_message, hash_bytes
from coframe.protocol.rounds import RoundReport
from coframe.replay.bundle import Bundle
from tests.release.stored_pool import extract_archive

CORRUPTION_COUNT = 40  # In each answer, and in the delta.
RELEASE_MESSAGES_HASH = "ef2ed89c105019a368551e8d38fbc9aeefb4d6507bffa0c217746ba58c6466c6"  # Of release 0.2.0.


async def test_corrupt_submissions_get_the_verdicts_of_the_release(tmp_path):
    extract_archive("v1", tmp_path)
    bundle = Bundle(tmp_path / "bundle")

    async def read_blob(blob):
        return bundle.read_blob(blob)

    async def run_inline(function):
        return function()

    report = decode_message(bundle.read_blob(bundle.results[0].message.report), RoundReport)
    context = await ContextLoader(read_blob, run_inline).load_context(report.record, report.secret)
    (submission,) = report.submissions
    blobs = [bytes(bundle.read_blob(blob)) for blob in submission.list_blobs()]

    def evaluate_blobs(payload, *answers):
        return context.evaluate_submission(submission.commitment.message, payload, answers, None)

    assert evaluate_blobs(*blobs) == submission.verdict
    messages = []
    for index, blob in enumerate(blobs):
        for offset in np.linspace(0, len(blob) - 1, CORRUPTION_COUNT, dtype=int):
            corrupt = np.frombuffer(blob, np.uint8).copy()
            corrupt[offset : None if index == 0 else offset + 1 : 4] ^= 1
            refusal = evaluate_blobs(*blobs[:index], corrupt.tobytes(), *blobs[index + 1 :]).refusal
            assert refusal is not None or index == 0
            messages.append("accepted" if refusal is None else refusal.message)
    assert hash_bytes("\n".join(messages).encode()) == RELEASE_MESSAGES_HASH
