# A round of 1,000 small sites

## Problem

1,000 `small` sites with 500 steps, 30% of them straggling, must finish a round in 120 s on 32 cores. That allows 3.8
core-seconds for each site, the coordinator included. The `baseline` tag had not finished one round after 200 s, set-up
included, on 32 vCPUs of a Zen 3 host with AVX2 only.

The suspects were TLS and storage for the 5 MB transcript, the verifier's hold on the GIL, and etcd. All were wrong: the
sites used 74 to 88% of the CPU time in every profile. A `small` prover stores no trace, so it trained three times and
hashed all 500 steps twice. With the AVX2 kernels, BLAKE3 compression was 35% of a site's samples and matrix products 23%.
Episode generation, 0.1 to 0.2 s a site, happens once, before the first round.

## Each change

No change alters a bit of the commitment or the answers. The rows are from a shared Zen 5 host, limited to AVX2, where
the same binary varies by half.

| Change | Before | After |
|---|---|---|
| Store level 4 of each step's tree, and hash only the subtrees with an opened leaf again (three answers, 5 alternating runs) | 1.60 to 2.10 s | 0.77 to 1.37 s |
| Compress one register of lanes at a time, and rotate by byte shuffles (AVX2 instructions for 16 blocks) | 3,172 | about 2,250 |
| The same change, portable code (time for 16 blocks) | 1,140 to 1,320 ns | 720 to 770 ns |
| Gather each batch by index instead of expanding 33 MB of transitions for each answer (three answers) | 0.84 to 1.66 s | 0.77 to 1.37 s |
| Plain loops over lanes in the commitment, and 8 x 8 transpositions on AVX2 | not measured separately | |

The stored level costs 2.6 MB: a trace directory grew from 9.3 to 11.9 MB. The recomputed subtrees and the stored ones
must give the committed root, so a damaged file still fails before any share is opened.

All changes together, on the quiet Zen 3 host, `baseline` against `3c520d8`, three alternating runs of
`benchmarks.audit.costs.measure_costs("small", 500)`:

| CPU time | Before | After |
|---|---|---|
| Train and commit | 1.11 to 1.17 s | 0.82 to 0.89 s |
| Three answers | 1.33 to 1.38 s | 0.69 to 0.71 s |
| Verify | 27.8 to 28.9 ms | 25.1 to 26.3 ms |

## Result

`python benchmarks/rounds/close_round.py thousand-small --set round_count=1`, on the Zen 3 host. Each run is a first, cold
round, and accepted all 1,000 deltas. The CPU columns are core-seconds.

| Run | With training | `overhead_s` | `ack_p99_s` | Sites | API workers | Core workers | etcd |
|---|---|---|---|---|---|---|---|
| `3c520d8`, no replay | 105.8 s | 1.71 | 0.27 | 2,773 | 190 | 90 | 95 |
| `8870c9a`, replay matched | 110.3 s | 1.67 | 0.22 | 2,846 | 171 | 90 | 75 |
| `8870c9a`, no replay, the sites' files on disk | 113.1 s | 1.76 | 0.31 | 2,895 | 175 | 93 | 77 |

The host has 128 GB. The peak RSS of the processes and the sites' files add up to less than 48 GB. A 64 GB machine has too
small a `/dev/shm` for the simulator's bound on the traces, so it would use the disk, as the third run did.

A site costs 1.55 core-seconds alone and 2.8 with all 32 vCPUs busy, probably because two vCPUs share a core. Eight Zen 5
cores with AVX-512 ran the same round in 230 s. `overhead_s` depends on the last sites: a straggler that pauses in its
audit adds up to 3 s, and runs with 30 and 64 sites gave 3.75 and 3.47 s.

## What failed

- **The AVX2 compression gains nothing measurable on Zen 5:** train and commit took 0.96 to 0.99 s before and 1.04 to
  1.50 s after, while training alone drifted from 0.22 to 0.40 s. We expected a factor of two from removing the spills. The
  chain of dependent instructions seems to set the time there. Advancing the four mixes together was 10 to 20% faster
  than one after the other.
- **The gather's own gain is within the noise.** Page faults and `memmove` were 19% of the samples in a process with many
  sites, but a single prover reuses its freed memory.
- **Storing the steps, as `full` does,** cut the first answer from 0.40 to 0.11 s and did not help the second. It needs
  204 MB a site, or 204 GB for the round.
- **Storing all leaves** would avoid the second hashing entirely, for 47 MB a site. It was calculated, not built.

## Left

The two replays are about 30% of a site's time. Keeping the activations of the first pass in a bounded cache, 125 MB
a site until its first answer, would save one of them.

A node's summed RSS peaks at 2.2 GB in this round, above the 2 GB target: each of its four API workers reaches 460 to 490 MB.
In a smaller run it was no cyclic garbage, and `malloc_trim` returned only 25 MB. A worker held 220 to 250 MB of live
allocations with about 225 TLS connections, and a bare aiohttp server on uvloop keeps 0.6 MB for each connection after a
large upload. That explains only a part. On 8 cores, the single API worker of a node had 490 MB in the middle of the round.
