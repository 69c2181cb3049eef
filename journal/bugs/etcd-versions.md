# Accepted etcd versions could not join, or were unsafe

**IDs:** dependencies 5, guards 10, cluster 14, and etcd 3.6's learners in the dependencies report. **Found by:** models reading the dependencies and testing the guards; the quota by the developers.

**How it showed.** A node with 3.4 among nodes with 3.5 removed its voter and retried for ever. The Raft port accepted TLS 1.2. At 2 GiB etcd would refuse every write. By reading, 3.6 can list healthy voters as learners, which a rejoin removes.

**Cause.** Nothing compared the versions, and etcd's defaults stayed.

**Fix.** A node compares its version with the running members' before it removes its voter, and exits if all are newer, or if a newer etcd wrote its log. 3.6, which was never run, is refused. etcd 3.4.23 has no option for the lowest TLS version, so TLS 1.2 is left only an RSA suite, which no node key can use. Builds without TLS 1.3 (Go before 1.13, and 3.5.0 to 3.5.7; etcd issues 13506 and 15436) are refused. The quota is off.

**Test.** `tests/node/cluster/test_etcd_version.py`, `tests/node/cluster/test_etcd_quota.py::test_a_member_has_no_quota`

**Cost.** Pools on a refused version must change etcd before the upgrade; from 3.6 that takes a backup and a restore. The version comparison was tested with stubs, since no 3.5 was at hand. No database of 2 GiB was written.
