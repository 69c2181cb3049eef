# An appointment that nobody had stored outranked final entries

**ID:** new.

**Found by:** a model that checked the argument for [another fix](promise-outlives-its-era.md), and reproduced it in the simulator. No search had drawn it.

**How it showed.** A pool appoints its first sites, and stops before any has stored that entry. Earlier disks start, restart twice, appoint the sites, and stop in the same way. The first disks return, and publish.
Then the second disks return. Their log was adopted, and replaced the final entries.

**Cause.** Every other epoch writes its first entry only after a quorum has promised it. The first appointment takes the next era and number without a promise. The two appointments had the epochs (1, 1) and (1, 4).
The first disks recovered in (1, 2), which outranked the members' promise of (0, 3) by its era alone, and so never passed (1, 4).

**Fix.** A recovery's number exceeds those of all epochs that it has seen, in any era. If a member reports a promise of an earlier era with number *n*, the recovery takes at least *n* + 2 (`find_rival_appointment`), and so passes that run's appointment.
A run without witnesses has every enrolled member's promise, so the recovery sees it.

| Option, reasoned | Why it lost |
|---|---|
| The appointment waits for promises of its epoch | That is a recovery, with a read-only pool, in the first minute of each new pool. |
| A log ranks by its era only once an entry of that era is final | The sites of 0.5.0 compare positions too, and an entry can be final without any head that says so. |

**Cost.** Such a recovery takes one more epoch, so its members promise again. A restart with current disks takes none, since its number is already high enough. As [elsewhere](replaced-node-key-blocks-recovery.md), a promise moves a recovery at most 100 numbers beyond its log.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_unstored_appointment_outranks_no_final_entry_of_its_era`
