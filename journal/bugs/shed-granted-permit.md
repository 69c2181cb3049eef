# A repeated commitment let a half-received upload be shed

cluster 25. Found by a model reading the code.

**How it showed.** In a unit test: after a second commitment, the granted permit had `can_move` set. A slow upload acquires its permit again for each stripe, and could then get `node_busy`.

**Cause and fix.** Only a grant cleared `can_move`, and `_reserve_permit` set it again. It now leaves a held permit alone.

**Test.** `tests/node/test_admission.py::test_repeated_commitment_does_not_let_a_granted_permit_be_shed`. **Cost.** None.
