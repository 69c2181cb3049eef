# One member could store any number of headers in a recovery

**ID:** new.

**Found by:** a model reading the recovery's routes.

**How it showed.** While a recovery lacks headers or has no log, it takes each header that any earlier node key has signed, also from a revoked member. With a stolen node disk, that member could fill the metadata store.
Each stored request also restarts the adoption, so it could keep the pool from resuming.

**Cause.** Only the hash chain shows whether a header is needed, and the headers can arrive in any order. Nothing counted them.

**Fix.** One key stores at most 100 pages of 1,000 headers in one recovery. A request that adds nothing is not counted, so each further site can continue a longer chain, and the first one's retry then succeeds.

| Option (by reading) | Why it lost |
|---|---|
| Only headers that link to the stored chain or the logged head | A forged chain links to the stored head too, and a site's file may have gaps. |
| Ignore the excess, and reply with success | The site would count as having supplied its chain, so a pool without a log could resume below its head. |
| Only headers of current node keys | A restore has revoked all that signed them. |

**Cost.** One small record and one more read for each stored page. A pool of one site waits if its backup is over 100,000 revisions old, which is 208 days of 180 s rounds.

**Limit.** Each key that a member has held has its own 100 pages, and concurrent requests at several API workers can each exceed the limit by one.

**Test.** `tests/node/test_route_guards.py::test_one_key_stores_a_limited_number_of_header_pages`.

That file also sent no body to the routes for round copies and lost blobs. It now has a state in which each reads one, for its tests of oversized and trickling bodies and of a key that is withdrawn meanwhile. Both routes passed unchanged.
