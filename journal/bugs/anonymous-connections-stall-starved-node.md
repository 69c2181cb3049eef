# Open: anonymous connections can stall a node with less than a core

**Found by:** a model reading the project's own records (`known 40` of 0.5.0).

**How it showed.** Once in four runs, beside ten other pools, 1,500 connections made sites wait 49 s.

**Cause.** Probably the TLS handshakes, which precede any authentication and share the workers with the members. This was not measured.

**Why it is open.** It was not reproduced again.

**Test.** None. It shows only as a latency on starved cores, which no deterministic test can assert.
