# One administrator changed the quorum's meaning, or removed the other approver

**Found by:** a model testing the guards (`guards 14` and `guards 15` of 0.5.0).

**How it showed.** With approvals on, moving a site to another organization applied at once, so one operator's two sites published alone at a quorum of 2. `pool enroll second --reissue --role viewer` left one administrator.

**Cause.** The rule asked only whether the *new* record gives read access, and the route for organizations did not ask at all.

**Fix.** `needs_approval` compares the previous record with the new one, whichever route writes it: a further reader, new credentials for anyone but a viewer, or a site in another organization. The regions and `replay` apply it once the head has format version 6, so stored changes keep their meaning.

**The same mistake elsewhere.** Enrolling a site of one's own has the same effect on the quorum as a move, and after a switch from open deltas it also reads the open rounds. It now needs an approval too. A revocation still needs none, although it lowers a percentage quorum: it must apply at once, and `rounds.quorum` remains as the floor.

**Test.** `tests/node/test_approval_effects.py::test_change_of_the_approvers_or_of_the_quorum_applies_only_with_an_approval`; `tests/protocol/test_signed_changes.py::test_move_of_a_site_needs_an_approval_once_the_head_has_format_version_6`

**Cost.** With approvals on, each request that enrolls sites needs a second administrator. With several regions, a request has at most 500 members.
