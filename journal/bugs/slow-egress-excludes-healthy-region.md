# A region's slow egress excluded a healthy region

**Found by:** a model testing congested links (`third core 3`).

**How it showed.** Region b sent at 2 Mbit/s behind a queue of 1.5 s. In two of two runs the pool bypassed region c, and corrected that after 1 s and 43 s. No delta was lost.

**Cause.** The link between b and c was reported first. Region a measured only b, the checking end, and got 33 kB/s. That was over three times the congested link's 245 B/s.

**Fix.** The replacement link must also carry one chunk of 2 MiB within the 3 s that count as a backlog, and [a small write](slow-disks-exclude-region.md) must return from that region in time.

Measuring both ends was rejected on paper. The link to the checking end also carries the round's traffic, so the idle end would often look three times as fast.

**Test.** `tests/deterministic/test_congested_links.py::test_no_region_is_excluded_in_favor_of_one_whose_link_is_congested_too`

**Cost.** No region is bypassed in favor of a link of less than 5.6 Mbit/s.

The tester's case then passed in one run of two rounds, and bypassed only region b.
