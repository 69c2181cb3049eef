# A stranger's copy of the trust chain blocked all administration

**Found by:** a model testing the guards (`guards 5` of 0.5.0).

**How it showed.** During a recovery, a key that was never enrolled sent the public chain with `"trust_version": [9, 9]` on root 1. From then on, enrollments, backups and key changes failed.

**Cause.** A signature covers the message, and not the fields around it. The nodes stored the chain as it came, and clients took the field for the node's version.

**Fix.** The nodes refuse a chain that differs from `TrustChain.strip_envelopes()`. Every verifier also keeps only that form, so a pool that has stored an altered chain works again once it runs this release. Refusing in the verifier would have made such a pool unreadable.

**The same mistake elsewhere.** A discontinuity was stored with its envelope in every later log entry, and served in a list. `other_signatures` could also hold an unverified value under the key of `signer`. `verify_root_request` refuses both. Members' messages were already checked, and the envelopes of heads, promises, receipts and headers are not stored.

**Test.** `tests/node/test_tampered_messages.py::test_changed_message_is_refused_and_changes_nothing[prepare_trust_chain]` and `[prepare_discontinuity]`; `test_verifier_discards_the_unsigned_fields_of_a_stored_chain`

**Cost.** None. No release has written such fields.
