# Malformed JSON blocked the API workers

**IDs:** guards 3, guards 5. **Found by:** a model testing the guards.

**How it showed.** Nested empty lists, from one site or from a client without credentials, kept honest sites waiting for 33 to 59 s, and the round was skipped.

**Cause.** To name an unknown version, every invalid body was decoded again without a type and walked in Python. A 400 had no pause, and the restore routes read 4 MiB before they looked at the pool's state.

**Fix.** The version is found with one regular expression. Bodies of keys that are not enrolled are limited to 2 KiB, and each refusal of such a key pauses its connection, for as long as keeps all of them to 200 refusals a second. The restore routes check the state first. Taking a token before reading the body was rejected: a stranger could then have used up the tokens that a valid invitation needs.

**Test.** `tests/protocol/test_tolerant_decoding.py::test_description_of_an_invalid_body_does_not_decode_it`, `tests/node/test_route_guards.py::test_no_route_waits_for_an_oversized_body` and `::test_refusal_of_a_caller_that_is_no_member_pauses_its_connection`

**Cost.** During such a flood, a client whose key is refused waits up to 10 s before its connection serves it again.
