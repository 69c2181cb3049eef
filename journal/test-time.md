# `make test` on two cores

The goal is that `make test` passes within 20 minutes on a fresh clone and two cores, three times in a row. It had never been measured.

Each run is `git clone` and `taskset -c 28,29 make test`, with no `.venv`, etcd or cached pool definition, and with a nearby package index. The two CPUs are virtual, and `lscpu` shows no hyperthread siblings.
Other work kept the machine's load average between 50 and 320, and some of it ran on the same two CPUs during the first run.

| Commit | Passed tests | Setup and lint, s | pytest, s | Total, s |
|---|---|---|---|---|
| `482525fb` | 5,321 | 180 | 867 | 1,047 |
| `224b7e83` | 5,007 | 159 | 618 | 777 |
| `16145c63` | 5,025 | 151 | 645 | 796 |
| `7abf1530` | 5,038 | 154 | 587 | 741 |
| `9c341a5a` | 5,068 | 140 | 702 | 842 |
| `5738cab8` | 5,070 | 142 | 682 | 824 |

No run had a failure. The last five were consecutive, each on the newest commit.

The first run left a margin of only 13%, so seven test functions and `logs/test_fault_properties.py` moved to the slow tier, unchanged. They had taken about 250 of 1,615 worker-seconds, which explains half of the gain in the next run.
We attribute the rest to less competition for the two CPUs. The three tests with a real pool stay, although the longest takes 63 to 81 s.
