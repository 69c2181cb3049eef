# After the speed work: the full report

The output of `benchmarks/rounds/time_split/report.py` for the run of [closing-at-full-size.md](closing-at-full-size.md), which explains it.

Violations: []. Replay matches: True.
Processors: {'AMD EPYC': 140}.

## Round 1: healthy

`accepted_count` 400, `refusals` {}, `overhead_s` 11.2783, `publish_s` 1.3736, `round_s` 91.9765, `ack_p99_s` 1.4399, `max_receipt_gap_s` 21.55. Closed at 101.5 s; deadline 124.9 s.

### Limits

| Seconds | Measured | Limit | Ratio |
|---|---|---|---|
| Opening to the last answer | 108.83 | 68.13 | 1.60 |
| Opening until 95% hold the revision | 112.82 | 70.37 | 1.60 |
| `overhead_s` | 11.28 | 8.75 | 1.29 |
| Last answer or close until 95% hold the revision | 3.98 | 2.24 | 1.78 |

Training 20.9 s, proving 0.20 s, audit after the close 6.5 s, publication 0.14 s, download of 5509878 bytes 2.1 s.

### Phases, s after the opening

| Phase | Sites | 50% | 90% | Last | Tail |
|---|---|---|---|---|---|
| Round seen | 400 | 0.69 | 1.00 | 1.58 | 0.59 |
| Trained | 400 | 34.85 | 46.64 | 64.13 | 17.49 |
| Upload begun | 400 | 39.21 | 53.06 | 89.95 | 36.89 |
| Receipt | 400 | 42.18 | 58.46 | 101.54 | 43.07 |
| Audit answered | 400 | 44.85 | 62.74 | 108.83 | 46.09 |
| Download begun | 400 | 109.43 | 109.53 | 109.65 | 0.12 |
| Download ended | 400 | 110.81 | 112.57 | 115.77 | 3.20 |
| Outcome received | 400 | 110.45 | 112.72 | 113.22 | 0.50 |
| Revision held | 400 | 110.81 | 112.79 | 115.78 | 2.98 |

### Requests, s

| Request | Count | Failed | Median | 99% | Slowest |
|---|---|---|---|---|---|
| answers 0 | 400 | 0 | 0.37 | 1.03 | 1.32 |
| answers 0, from its last byte | 400 | 0 | 0.31 | 0.93 | 1.13 |
| answers 1 | 400 | 0 | 0.23 | 0.48 | 0.60 |
| answers 1, from its last byte | 400 | 0 | 0.20 | 0.44 | 0.57 |
| answers 2 | 400 | 0 | 0.79 | 6.63 | 6.72 |
| answers 2, from its last byte | 400 | 0 | 0.34 | 1.08 | 1.35 |
| blobs | 400 | 0 | 1.37 | 3.94 | 6.22 |
| commitment | 529 | 0 | 0.11 | 1.33 | 1.44 |
| payload | 400 | 9 | 1.73 | 13.53 | 13.94 |
| payload, from its last byte | 400 | 0 | 0.40 | 1.44 | 1.79 |
| probe | 25227 | 0 | 0.01 | 0.47 | 1.61 |
| proof | 400 | 0 | 0.08 | 0.31 | 0.39 |
| reversed-updates | 200 | 15 | 1.84 | 2.90 | 5.46 |
| revisions | 400 | 0 | 0.62 | 1.04 | 1.06 |
| roster-entry | 400 | 0 | 0.05 | 0.17 | 0.30 |
| time | 4258 | 0 | 0.06 | 0.56 | 1.28 |

### The mean site, until 90% have answered

| Activity | Seconds | Share |
|---|---|---|
| Computing: training | 35.66 | 56.8% |
| Computing: audit answers | 0.35 | 0.6% |
| On disk: the site's state | 0.00 | 0.0% |
| On disk: weights hashed, payload written | 0.29 | 0.5% |
| Waiting: the workload's arrival delay | 4.31 | 6.9% |
| Waiting: a straggler's pause | 0.59 | 0.9% |
| Sending: paced by its own uplink | 2.40 | 3.8% |
| Waiting: a request that failed | 0.00 | 0.0% |
| Sending: round trip, shared link or node | 0.47 | 0.8% |
| Waiting: the commitment's reply | 0.27 | 0.4% |
| Waiting: the receipt | 0.46 | 0.7% |
| Waiting: an answer's reply | 0.84 | 1.3% |
| Waiting: the other sites | 16.36 | 26.1% |
| Waiting: the opening | 0.71 | 1.1% |
| Waiting: backoff and the rest | 0.01 | 0.0% |

### The nodes' cores from the first upload until 90% have answered (38.9 s)

| Node | api_worker | core_worker | etcd | maintenance_worker | Other | Stolen | Idle | Peak busy | In, Mbit/s: mean, peak | Out | Disk busy, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| machine-0 | 1.01 | 0.59 | 0.24 | 0.01 | 1.13 | 0.86 | 4.19 | 4.91 | 530, 1285 | 530, 1492 | 10%, 39 |
| machine-1 | 0.90 | 0.55 | 0.17 | 0.01 | 0.98 | 1.11 | 4.33 | 4.61 | 546, 1314 | 356, 919 | 11%, 39 |
| machine-2 | 0.54 | 0.57 | 0.15 | 0.01 | 0.84 | 0.08 | 5.91 | 5.08 | 452, 1261 | 245, 714 | 7%, 38 |
| machine-3 | 0.61 | 0.64 | 0.16 | 0.01 | 0.87 | 0.06 | 5.76 | 4.98 | 460, 1180 | 287, 829 | 8%, 38 |
| machine-4 | 0.18 | 0.13 | 0.13 | 0.01 | 0.44 | 0.12 | 7.17 | 1.39 | 8, 52 | 3, 33 | 3%, 2 |

Round trips between nodes in ms, median and highest: 0-1: 6, 42; 0-2: 72, 98; 0-3: 73, 108; 0-4: 152, 170; 1-2: 73, 92; 1-3: 73, 92; 1-4: 153, 166; 2-3: 2, 54; 2-4: 251, 263; 3-4: 251, 273

### Inside the nodes until 90% have answered, mean ms

| Work | Count | The site's bytes | An upload permit | Peers' copies | etcd | Own disk | Hashing, coding | Rest |
|---|---|---|---|---|---|---|---|---|
| answer 0 | 374 | 71 | 0 | 93 | 126 | 1 | 0 | 6 |
| answer 1 | 373 | 1 | 0 | 85 | 37 | 0 | 0 | 4 |
| answer 2 | 360 | 741 | 0 | 130 | 126 | 10 | 2 | 6 |
| commitment | 506 | 0 | 6 | 0 | 56 | 0 | 0 | 26 |
| payload | 435 | 2035 | 3 | 165 | 121 | 35 | 7 | 11 |

### Inside the nodes until 90% have answered, mean ms

| Work | Count | Computing | Reading blobs | Rest |
|---|---|---|---|---|
| evaluation | 719 | 95 | 40 | 1 |

### Why the last 10% answered last

| Activity | Median site, s | The last 10%'s mean excess, s | Sites with this cause |
|---|---|---|---|
| Computing: training | 33.99 | 14.42 | 19 |
| Computing: audit answers | 0.34 | 0.13 | 0 |
| On disk: the site's state | 0.00 | 0.00 | 0 |
| On disk: weights hashed, payload written | 0.17 | 0.20 | 0 |
| Waiting: the workload's arrival delay | 3.03 | 6.47 | 9 |
| Waiting: a straggler's pause | 0.00 | 0.51 | 0 |
| Sending: paced by its own uplink | 0.86 | 7.94 | 12 |
| Waiting: a request that failed | 0.00 | 0.00 | 0 |
| Sending: round trip, shared link or node | 0.18 | 0.19 | 0 |
| Waiting: the commitment's reply | 0.17 | 0.20 | 0 |
| Waiting: the receipt | 0.40 | -0.01 | 0 |
| Waiting: an answer's reply | 0.86 | -0.02 | 0 |
| Waiting: the other sites | 0.00 | 0.00 | 0 |
| Waiting: the opening | 0.69 | 0.06 | 0 |
| Waiting: backoff and the rest | 0.01 | 0.00 | 0 |

### The last sites

| Site | Region | Machine | Cores stolen in training | Uplink, Mbit/s | Answered | Seconds |
|---|---|---|---|---|---|---|
| simulated-0085 | b | machine-90 | 0.02 | 3.00 | 78.18 | training 48.4; paced by its own uplink 19.7; the workload's arrival delay 3.8; a straggler's pause 1.8 |
| simulated-0202 | b | machine-72 | 2.64 | 103.07 | 79.67 | training 58.9; the workload's arrival delay 17.2; an answer's reply 0.8; the opening 0.8 |
| simulated-0153 | a | machine-23 | 1.85 | 3.54 | 80.69 | training 54.7; paced by its own uplink 16.7; the workload's arrival delay 7.1; an answer's reply 0.5 |
| simulated-0058 | b | machine-63 | 0.05 | 42.97 | 81.94 | training 48.5; the workload's arrival delay 28.2; audit answers 1.3; paced by its own uplink 1.3 |
| simulated-0281 | c | machine-16 | 0.15 | 3.00 | 88.90 | training 62.1; paced by its own uplink 19.2; the workload's arrival delay 2.5; the opening 1.3 |
| simulated-0067 | b | machine-72 | 2.64 | 3.51 | 108.83 | training 59.1; the workload's arrival delay 30.0; paced by its own uplink 17.0; an answer's reply 0.7 |

### The nodes, s after the last answer or the close

| Node | Span | Of | Start | End |
|---|---|---|---|---|
| machine-0 | evaluation | simulated-0067 | -0.05 | 0.00 |
| machine-2 | evaluation | simulated-0067 | -0.01 | 0.02 |
| machine-0 | record_verdict | simulated-0067 | 0.05 | 0.14 |
| machine-0 | close_round |  | 0.13 | 0.24 |
| machine-0 | result |  | 0.13 | 0.38 |
| machine-1 | result |  | 0.13 | 0.34 |
| machine-0 | stage | reduction_s | 0.13 | 0.24 |
| machine-1 | stage | reduction_s | 0.13 | 0.21 |
| machine-0 | stage | encoding_s | 0.13 | 0.24 |
| machine-1 | stage | encoding_s | 0.13 | 0.21 |
| machine-3 | result |  | 0.16 | 0.39 |
| machine-2 | result |  | 0.17 | 0.33 |
| machine-2 | stage | reduction_s | 0.17 | 0.23 |
| machine-3 | stage | reduction_s | 0.17 | 0.27 |
| machine-2 | stage | encoding_s | 0.17 | 0.23 |
| machine-3 | stage | encoding_s | 0.17 | 0.27 |
| machine-1 | stage | validation_s | 0.22 | 0.30 |
| machine-1 | stage | storage_s | 0.22 | 0.27 |
| machine-2 | stage | validation_s | 0.24 | 0.30 |
| machine-0 | stage | apply_s | 0.25 | 0.27 |
| machine-0 | stage | agreement_s | 0.26 | 0.39 |
| machine-0 | end_round |  | 0.26 | 0.48 |
| machine-0 | stage | validation_s | 0.27 | 0.35 |
| machine-0 | stage | storage_s | 0.27 | 0.29 |
| machine-3 | stage | validation_s | 0.29 | 0.36 |
| machine-3 | stage | storage_s | 0.29 | 0.34 |
| machine-2 | stage | report_s | 0.30 | 0.33 |
| machine-1 | stage | report_s | 0.30 | 0.34 |
| machine-0 | stage | report_s | 0.36 | 0.38 |
| machine-3 | stage | report_s | 0.37 | 0.39 |
| machine-0 | stage | commit_s | 0.39 | 0.48 |
| machine-0 | swap_log_state |  | 0.39 | 0.48 |
| machine-0 | swap_log_state | 1 | 1.08 | 1.37 |
| machine-1 | swap_log_state | 1 | 1.16 | 1.89 |
| machine-3 | swap_log_state | 1 | 1.22 | 2.10 |
| machine-4 | swap_log_state | 1 | 1.28 | 2.59 |
| machine-2 | swap_log_state | 1 | 1.34 | 2.11 |

### A node begins to send the update, s after the same

| Node | Sites | First | 50% | 90% |
|---|---|---|---|---|
| machine-0 | 87 | 0.58 | 0.64 | 0.71 |
| machine-1 | 47 | 0.58 | 0.63 | 0.69 |
| machine-2 | 62 | 0.56 | 0.60 | 0.66 |
| machine-3 | 71 | 0.57 | 0.60 | 0.67 |
| machine-4 | 133 | 1.76 | 1.78 | 1.80 |

### The sites, s after the same

| Phase | Count | First | 50% | 90% | 95% | Last |
|---|---|---|---|---|---|---|
| Download begun | 400 | 0.54 | 0.59 | 0.69 | 0.71 | 0.82 |
| Download ended | 400 | 0.81 | 1.98 | 3.73 | 3.86 | 6.94 |
| Outcome received | 400 | 1.43 | 1.62 | 3.88 | 3.96 | 4.38 |
| Revision held | 400 | 1.43 | 1.98 | 3.96 | 3.98 | 6.94 |
| Acknowledgement at a node | 401 | 0.55 | 0.65 | 0.74 | 0.77 | 0.97 |
| Acknowledgement in etcd | 401 | 0.71 | 1.33 | 1.41 | 1.54 | 1.69 |

### From the same until a site holds the revision, mean s

| Sites | Regions | Median Mbit/s | Before the download | Applying | Own downlink | Network and node | Finality |
|---|---|---|---|---|---|---|---|
| Region a | {'a': 134} | 105 | 0.59 | 0.04 | 0.31 | 0.77 | 0.09 |
| Region b | {'b': 133} | 91 | 0.57 | 0.04 | 0.56 | 0.65 | 0.13 |
| Region c | {'c': 133} | 107 | 0.69 | 0.04 | 0.26 | 2.52 | 0.24 |
| 90th to 95th percentile | {'c': 20} | 110 | 0.68 | 0.04 | 0.24 | 2.58 | 0.43 |
| Last 5% | {'a': 1, 'b': 5, 'c': 14} | 21 | 0.66 | 0.04 | 1.95 | 1.63 | 0.12 |

### The nodes' cores from the first download until 95% hold the revision (3.4 s)

| Node | api_worker | core_worker | etcd | maintenance_worker | Other | Stolen | Idle | Peak busy | In, Mbit/s: mean, peak | Out | Disk busy, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| machine-0 | 1.03 | 0.13 | 0.18 | 0.10 | 1.24 | 1.32 | 4.03 | 2.97 | 6, 9 | 1499, 2786 | 7%, 2 |
| machine-1 | 0.89 | 0.10 | 0.13 | 0.08 | 0.88 | 0.69 | 5.27 | 2.44 | 5, 8 | 1200, 2363 | 4%, 1 |
| machine-2 | 0.73 | 0.10 | 0.12 | 0.05 | 0.82 | 0.02 | 6.27 | 2.33 | 5, 8 | 928, 2399 | 3%, 1 |
| machine-3 | 0.94 | 0.10 | 0.13 | 0.05 | 0.86 | 0.07 | 5.90 | 2.49 | 5, 8 | 1168, 2739 | 2%, 1 |
| machine-4 | 1.21 | 0.31 | 0.13 | 0.01 | 1.22 | 1.43 | 3.73 | 3.54 | 36, 83 | 1746, 3108 | 7%, 26 |

Round trips between nodes in ms, median and highest: 0-1: 6, 108; 0-2: 72, 181; 0-3: 73, 181; 0-4: 212, 259; 1-2: 72, 163; 1-3: 71, 168; 1-4: 187, 258; 2-3: 2, 102; 2-4: 303, 345; 3-4: 301, 336

## Round 2: healthy

`accepted_count` 400, `refusals` {}, `overhead_s` 11.7562, `publish_s` 1.3698, `round_s` 72.0377, `ack_p99_s` 2.2155, `max_receipt_gap_s` 6.943. Closed at 77.9 s; deadline 124.9 s.

### Limits

| Seconds | Measured | Limit | Ratio |
|---|---|---|---|
| Opening to the last answer | 86.11 | 53.84 | 1.60 |
| Opening until 95% hold the revision | 89.70 | 56.08 | 1.60 |
| `overhead_s` | 11.76 | 9.28 | 1.27 |
| Last answer or close until 95% hold the revision | 3.59 | 2.24 | 1.60 |

Training 17.5 s, proving 0.16 s, audit after the close 7.0 s, publication 0.14 s, download of 5582781 bytes 2.1 s.

### Phases, s after the opening

| Phase | Sites | 50% | 90% | Last | Tail |
|---|---|---|---|---|---|
| Round seen | 400 | 0.06 | 0.11 | 0.23 | 0.12 |
| Trained | 400 | 30.86 | 42.86 | 63.74 | 20.88 |
| Upload begun | 400 | 35.16 | 48.47 | 71.15 | 22.68 |
| Receipt | 400 | 39.35 | 52.67 | 77.94 | 25.27 |
| Audit answered | 400 | 41.68 | 57.67 | 86.11 | 28.45 |
| Download begun | 400 | 86.66 | 86.69 | 86.80 | 0.11 |
| Download ended | 400 | 87.99 | 89.46 | 92.38 | 2.92 |
| Outcome received | 400 | 87.59 | 88.43 | 88.67 | 0.23 |
| Revision held | 400 | 87.99 | 89.46 | 92.38 | 2.92 |

### Requests, s

| Request | Count | Failed | Median | 99% | Slowest |
|---|---|---|---|---|---|
| answers 0 | 400 | 0 | 0.45 | 1.18 | 2.12 |
| answers 0, from its last byte | 400 | 0 | 0.38 | 1.12 | 2.11 |
| answers 1 | 400 | 0 | 0.27 | 0.58 | 0.71 |
| answers 1, from its last byte | 400 | 0 | 0.25 | 0.50 | 0.67 |
| answers 2 | 400 | 0 | 0.93 | 6.61 | 6.81 |
| answers 2, from its last byte | 400 | 0 | 0.43 | 1.41 | 2.28 |
| blobs | 400 | 0 | 1.32 | 4.01 | 5.69 |
| commitment | 524 | 12 | 0.16 | 2.22 | 2.62 |
| payload | 400 | 4 | 2.00 | 13.04 | 13.66 |
| payload, from its last byte | 400 | 0 | 0.55 | 2.22 | 3.87 |
| probe | 20481 | 0 | 0.01 | 0.48 | 1.18 |
| proof | 400 | 0 | 0.08 | 0.30 | 0.53 |
| reversed-updates | 160 | 19 | 1.78 | 4.03 | 4.93 |
| time | 4035 | 0 | 0.06 | 0.60 | 1.19 |

### The mean site, until 90% have answered

| Activity | Seconds | Share |
|---|---|---|
| Computing: training | 32.31 | 56.0% |
| Computing: audit answers | 0.28 | 0.5% |
| On disk: the site's state | 0.00 | 0.0% |
| On disk: weights hashed, payload written | 0.26 | 0.4% |
| Waiting: the workload's arrival delay | 4.47 | 7.8% |
| Waiting: a straggler's pause | 0.59 | 1.0% |
| Sending: paced by its own uplink | 2.35 | 4.1% |
| Waiting: a request that failed | 0.06 | 0.1% |
| Sending: round trip, shared link or node | 0.49 | 0.9% |
| Waiting: the commitment's reply | 0.46 | 0.8% |
| Waiting: the receipt | 0.66 | 1.1% |
| Waiting: an answer's reply | 1.07 | 1.8% |
| Waiting: the other sites | 14.60 | 25.3% |
| Waiting: the opening | 0.07 | 0.1% |
| Waiting: backoff and the rest | 0.01 | 0.0% |

### The nodes' cores from the first upload until 90% have answered (37.3 s)

| Node | api_worker | core_worker | etcd | maintenance_worker | Other | Stolen | Idle | Peak busy | In, Mbit/s: mean, peak | Out | Disk busy, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| machine-0 | 0.87 | 0.60 | 0.24 | 0.06 | 0.88 | 2.11 | 3.26 | 4.42 | 492, 935 | 512, 1063 | 18%, 33 |
| machine-1 | 0.83 | 0.55 | 0.15 | 0.05 | 0.95 | 0.60 | 4.92 | 4.33 | 592, 1346 | 425, 980 | 9%, 39 |
| machine-2 | 0.65 | 0.61 | 0.16 | 0.06 | 0.85 | 1.26 | 4.46 | 4.05 | 538, 1119 | 350, 893 | 15%, 39 |
| machine-3 | 0.75 | 0.66 | 0.16 | 0.06 | 0.98 | 0.12 | 5.33 | 5.41 | 575, 1370 | 389, 879 | 10%, 39 |
| machine-4 | 0.21 | 0.13 | 0.12 | 0.02 | 0.46 | 0.02 | 7.18 | 1.51 | 58, 238 | 1, 3 | 3%, 8 |

Round trips between nodes in ms, median and highest: 0-1: 9, 87; 0-2: 81, 164; 0-3: 77, 160; 0-4: 155, 226; 1-2: 74, 158; 1-3: 72, 119; 1-4: 151, 164; 2-3: 6, 79; 2-4: 254, 287; 3-4: 252, 274

### Inside the nodes until 90% have answered, mean ms

| Work | Count | The site's bytes | An upload permit | Peers' copies | etcd | Own disk | Hashing, coding | Rest |
|---|---|---|---|---|---|---|---|---|
| answer 0 | 376 | 67 | 0 | 148 | 153 | 1 | 0 | 7 |
| answer 1 | 372 | 1 | 0 | 104 | 46 | 0 | 0 | 6 |
| answer 2 | 361 | 726 | 0 | 225 | 152 | 8 | 2 | 8 |
| commitment | 512 | 0 | 126 | 0 | 97 | 0 | 0 | 37 |
| payload | 430 | 2024 | 19 | 291 | 148 | 48 | 8 | 19 |

### Inside the nodes until 90% have answered, mean ms

| Work | Count | Computing | Reading blobs | Rest |
|---|---|---|---|---|
| evaluation | 718 | 112 | 112 | 1 |

### Why the last 10% answered last

| Activity | Median site, s | The last 10%'s mean excess, s | Sites with this cause |
|---|---|---|---|
| Computing: training | 30.49 | 11.34 | 19 |
| Computing: audit answers | 0.28 | 0.12 | 0 |
| On disk: the site's state | 0.00 | 0.00 | 0 |
| On disk: weights hashed, payload written | 0.12 | 0.22 | 0 |
| Waiting: the workload's arrival delay | 3.08 | 7.36 | 10 |
| Waiting: a straggler's pause | 0.00 | 0.92 | 0 |
| Sending: paced by its own uplink | 0.81 | 7.75 | 11 |
| Waiting: a request that failed | 0.00 | 0.18 | 0 |
| Sending: round trip, shared link or node | 0.18 | 0.29 | 0 |
| Waiting: the commitment's reply | 0.19 | 0.35 | 0 |
| Waiting: the receipt | 0.55 | -0.11 | 0 |
| Waiting: an answer's reply | 1.07 | -0.21 | 0 |
| Waiting: the other sites | 0.00 | 0.00 | 0 |
| Waiting: the opening | 0.06 | 0.01 | 0 |
| Waiting: backoff and the rest | 0.01 | 0.01 | 0 |

### The last sites

| Site | Region | Machine | Cores stolen in training | Uplink, Mbit/s | Answered | Seconds |
|---|---|---|---|---|---|---|
| simulated-0011 | c | machine-16 | 0.17 | 10.41 | 71.16 | training 57.7; paced by its own uplink 5.3; the workload's arrival delay 2.1; a straggler's pause 2.0 |
| simulated-0085 | b | machine-90 | 0.04 | 3.00 | 72.05 | training 45.5; paced by its own uplink 19.2; the workload's arrival delay 2.3; the commitment's reply 1.4 |
| simulated-0102 | a | machine-107 | 2.16 | 3.00 | 73.16 | training 49.0; paced by its own uplink 19.2; the workload's arrival delay 3.7; an answer's reply 0.5 |
| simulated-0063 | a | machine-68 | 0.18 | 31.25 | 76.56 | training 41.3; the workload's arrival delay 29.7; a straggler's pause 1.7; paced by its own uplink 1.6 |
| simulated-0067 | b | machine-72 | 3.43 | 3.51 | 84.84 | training 63.6; paced by its own uplink 16.5; the workload's arrival delay 3.1; an answer's reply 0.7 |
| simulated-0281 | c | machine-16 | 0.16 | 3.00 | 86.11 | training 57.5; paced by its own uplink 18.6; the workload's arrival delay 5.8; an answer's reply 1.1 |

### The nodes, s after the last answer or the close

| Node | Span | Of | Start | End |
|---|---|---|---|---|
| machine-0 | evaluation | simulated-0067 | -1.32 | -1.26 |
| machine-2 | evaluation | simulated-0067 | -1.28 | -1.25 |
| machine-0 | record_verdict | simulated-0067 | -1.21 | -1.13 |
| machine-1 | evaluation | simulated-0281 | -0.14 | -0.09 |
| machine-3 | evaluation | simulated-0281 | -0.11 | -0.05 |
| machine-3 | record_verdict | simulated-0281 | -0.05 | 0.13 |
| machine-0 | close_round |  | 0.06 | 0.18 |
| machine-0 | result |  | 0.07 | 0.35 |
| machine-0 | stage | reduction_s | 0.07 | 0.19 |
| machine-1 | result |  | 0.07 | 0.31 |
| machine-0 | stage | encoding_s | 0.07 | 0.19 |
| machine-1 | stage | reduction_s | 0.08 | 0.17 |
| machine-1 | stage | encoding_s | 0.08 | 0.17 |
| machine-3 | result |  | 0.10 | 0.32 |
| machine-2 | result |  | 0.11 | 0.29 |
| machine-3 | stage | reduction_s | 0.11 | 0.19 |
| machine-2 | stage | reduction_s | 0.11 | 0.18 |
| machine-3 | stage | encoding_s | 0.11 | 0.19 |
| machine-2 | stage | encoding_s | 0.11 | 0.18 |
| machine-0 | stage | agreement_s | 0.18 | 0.35 |
| machine-0 | end_round |  | 0.18 | 0.44 |
| machine-1 | stage | storage_s | 0.19 | 0.21 |
| machine-1 | stage | validation_s | 0.19 | 0.27 |
| machine-2 | stage | validation_s | 0.19 | 0.27 |
| machine-2 | stage | storage_s | 0.19 | 0.24 |
| machine-0 | stage | apply_s | 0.19 | 0.24 |
| machine-3 | stage | validation_s | 0.21 | 0.27 |
| machine-3 | stage | storage_s | 0.21 | 0.23 |
| machine-0 | stage | validation_s | 0.24 | 0.31 |
| machine-0 | stage | storage_s | 0.25 | 0.28 |
| machine-2 | stage | report_s | 0.27 | 0.29 |
| machine-1 | stage | report_s | 0.28 | 0.31 |
| machine-3 | stage | report_s | 0.28 | 0.32 |
| machine-0 | stage | report_s | 0.32 | 0.35 |
| machine-0 | stage | commit_s | 0.35 | 0.44 |
| machine-0 | swap_log_state | 1 | 0.35 | 0.44 |
| machine-0 | swap_log_state | 2 | 1.09 | 1.27 |
| machine-1 | swap_log_state | 2 | 1.15 | 1.72 |
| machine-3 | swap_log_state | 2 | 1.18 | 1.93 |
| machine-2 | swap_log_state | 2 | 1.20 | 1.84 |
| machine-4 | swap_log_state | 2 | 1.25 | 2.45 |

### A node begins to send the update, s after the same

| Node | Sites | First | 50% | 90% |
|---|---|---|---|---|
| machine-0 | 63 | 0.54 | 0.60 | 0.64 |
| machine-1 | 71 | 0.54 | 0.60 | 0.66 |
| machine-2 | 59 | 0.52 | 0.59 | 0.63 |
| machine-3 | 74 | 0.53 | 0.60 | 0.70 |
| machine-4 | 133 | 1.32 | 1.34 | 1.35 |

### The sites, s after the same

| Phase | Count | First | 50% | 90% | 95% | Last |
|---|---|---|---|---|---|---|
| Download begun | 400 | 0.51 | 0.55 | 0.58 | 0.59 | 0.69 |
| Download ended | 400 | 0.95 | 1.88 | 3.35 | 3.58 | 6.26 |
| Outcome received | 400 | 1.32 | 1.48 | 2.32 | 2.35 | 2.55 |
| Revision held | 400 | 1.33 | 1.88 | 3.35 | 3.59 | 6.27 |
| Acknowledgement at a node | 401 | 0.52 | 0.59 | 0.66 | 0.71 | 1.93 |
| Acknowledgement in etcd | 401 | 0.66 | 1.25 | 1.33 | 1.34 | 2.18 |

### From the same until a site holds the revision, mean s

| Sites | Regions | Median Mbit/s | Before the download | Applying | Own downlink | Network and node | Finality |
|---|---|---|---|---|---|---|---|
| Region a | {'a': 134} | 105 | 0.55 | 0.04 | 0.30 | 0.80 | 0.04 |
| Region b | {'b': 133} | 91 | 0.54 | 0.04 | 0.53 | 0.75 | 0.05 |
| Region c | {'c': 133} | 107 | 0.56 | 0.04 | 0.27 | 2.26 | 0.01 |
| 90th to 95th percentile | {'a': 2, 'b': 1, 'c': 17} | 100 | 0.56 | 0.04 | 0.51 | 2.33 | 0.00 |
| Last 5% | {'a': 1, 'b': 6, 'c': 13} | 20 | 0.55 | 0.04 | 2.46 | 1.17 | 0.00 |

### The nodes' cores from the first download until 95% hold the revision (3.1 s)

| Node | api_worker | core_worker | etcd | maintenance_worker | Other | Stolen | Idle | Peak busy | In, Mbit/s: mean, peak | Out | Disk busy, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| machine-0 | 0.95 | 0.11 | 0.21 | 0.18 | 1.18 | 1.52 | 3.83 | 2.79 | 59, 75 | 1333, 2486 | 5%, 1 |
| machine-1 | 0.98 | 0.10 | 0.15 | 0.14 | 0.99 | 0.51 | 5.19 | 2.59 | 55, 83 | 1447, 2604 | 7%, 1 |
| machine-2 | 0.93 | 0.10 | 0.15 | 0.05 | 1.00 | 0.39 | 5.44 | 2.75 | 63, 84 | 1059, 2518 | 3%, 1 |
| machine-3 | 1.17 | 0.13 | 0.16 | 0.06 | 0.99 | 0.04 | 5.54 | 2.90 | 54, 74 | 1276, 2746 | 3%, 1 |
| machine-4 | 1.10 | 0.13 | 0.10 | 0.01 | 1.21 | 0.06 | 5.45 | 3.10 | 32, 62 | 1956, 2961 | 3%, 29 |

Round trips between nodes in ms, median and highest: 0-1: 6, 104; 0-2: 74, 171; 0-3: 74, 174; 0-4: 202, 249; 1-2: 72, 172; 1-3: 73, 177; 1-4: 200, 248; 2-3: 6, 91; 2-4: 302, 360; 3-4: 299, 367

## Round 3: region a lost at 37.7 s

`accepted_count` 400, `refusals` {}, `overhead_s` 13.3008, `publish_s` 4.169, `round_s` 76.9321, `ack_p99_s` 27.6048, `max_receipt_gap_s` 5.6398. Closed at 84.7 s; deadline 124.9 s.

### Limits

| Seconds | Measured | Limit | Ratio |
|---|---|---|---|
| Opening to the last answer | 92.84 | 65.70 | 1.41 |
| Opening until 95% hold the revision | 98.01 | 68.50 | 1.43 |
| `overhead_s` | 13.30 | 9.73 | 1.37 |
| Last answer or close until 95% hold the revision | 5.17 | 2.80 | 1.85 |

Training 20.3 s, proving 0.18 s, audit after the close 6.9 s, publication 0.5 s, download of 5656347 bytes 2.3 s.

### Phases, s after the opening

| Phase | Sites | 50% | 90% | Last | Tail |
|---|---|---|---|---|---|
| Round seen | 400 | 0.07 | 0.12 | 0.23 | 0.12 |
| Trained | 400 | 32.54 | 45.84 | 68.37 | 22.53 |
| Upload begun | 400 | 37.08 | 51.90 | 75.51 | 23.62 |
| Receipt | 400 | 50.33 | 68.33 | 84.71 | 16.38 |
| Audit answered | 400 | 58.54 | 74.91 | 92.84 | 17.93 |
| Download begun | 400 | 94.50 | 94.55 | 94.64 | 0.09 |
| Download ended | 400 | 96.62 | 97.73 | 99.92 | 2.19 |
| Outcome received | 400 | 97.27 | 97.33 | 97.53 | 0.20 |
| Revision held | 400 | 97.30 | 97.73 | 99.92 | 2.19 |

### Requests, s

| Request | Count | Failed | Median | 99% | Slowest |
|---|---|---|---|---|---|
| answers 0 | 400 | 6 | 1.13 | 7.20 | 7.83 |
| answers 0, from its last byte | 400 | 0 | 0.90 | 7.07 | 7.81 |
| answers 1 | 398 | 8 | 0.44 | 6.01 | 7.45 |
| answers 1, from its last byte | 398 | 0 | 0.40 | 5.97 | 7.44 |
| answers 2 | 397 | 10 | 2.30 | 8.83 | 10.46 |
| answers 2, from its last byte | 397 | 0 | 1.28 | 7.59 | 9.59 |
| blobs | 400 | 0 | 2.16 | 4.50 | 5.37 |
| commitment | 550 | 120 | 0.33 | 14.78 | 18.10 |
| payload | 400 | 30 | 3.73 | 17.73 | 22.31 |
| payload, from its last byte | 400 | 0 | 2.38 | 10.34 | 18.43 |
| probe | 31638 | 0 | 0.01 | 10.00 | 10.02 |
| proof | 400 | 0 | 0.08 | 0.25 | 0.35 |
| reversed-updates | 201 | 28 | 1.87 | 3.67 | 4.62 |
| submission | 24 | 16 | 3.16 | 4.06 | 4.06 |
| time | 2748 | 146 | 0.09 | 0.91 | 2.67 |

### The mean site, until 90% have answered

| Activity | Seconds | Share |
|---|---|---|
| Computing: training | 33.72 | 45.0% |
| Computing: audit answers | 0.31 | 0.4% |
| On disk: the site's state | 0.00 | 0.0% |
| On disk: weights hashed, payload written | 0.25 | 0.3% |
| Waiting: the workload's arrival delay | 4.69 | 6.3% |
| Waiting: a straggler's pause | 0.59 | 0.8% |
| Sending: paced by its own uplink | 2.67 | 3.6% |
| Waiting: a request that failed | 0.95 | 1.3% |
| Sending: round trip, shared link or node | 0.49 | 0.6% |
| Waiting: the commitment's reply | 4.20 | 5.6% |
| Waiting: the receipt | 3.16 | 4.2% |
| Waiting: an answer's reply | 4.19 | 5.6% |
| Waiting: the other sites | 19.60 | 26.2% |
| Waiting: the opening | 0.07 | 0.1% |
| Waiting: backoff and the rest | 0.02 | 0.0% |

### The nodes' cores from the first upload until 90% have answered (51.9 s)

| Node | api_worker | core_worker | etcd | maintenance_worker | Other | Stolen | Idle | Peak busy | In, Mbit/s: mean, peak | Out | Disk busy, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| machine-0 | 0.23 | 0.14 | 0.07 | 0.00 | 0.70 | 0.78 | 6.22 | 4.17 | 156, 1019 | 131, 1031 | 4%, 19 |
| machine-1 | 0.22 | 0.14 | 0.04 | 0.00 | 0.68 | 0.54 | 6.51 | 4.10 | 166, 1119 | 114, 870 | 3%, 22 |
| machine-2 | 0.87 | 0.57 | 0.17 | 0.02 | 0.85 | 0.52 | 5.05 | 4.69 | 443, 1117 | 362, 868 | 10%, 45 |
| machine-3 | 0.97 | 0.60 | 0.20 | 0.02 | 0.91 | 0.18 | 5.16 | 5.22 | 434, 1054 | 428, 1130 | 9%, 45 |
| machine-4 | 0.57 | 0.59 | 0.15 | 0.02 | 0.70 | 0.13 | 5.90 | 5.50 | 356, 851 | 100, 424 | 5%, 34 |

Round trips between nodes in ms, median and highest: 0-1: 4, 32; 0-2: 72, 94; 0-3: 72, 105; 0-4: 151, 163; 1-2: 72, 92; 1-3: 72, 88; 1-4: 151, 176; 2-3: 4, 124; 2-4: 254, 320; 3-4: 254, 354

### Inside the nodes until 90% have answered, mean ms

| Work | Count | The site's bytes | An upload permit | Peers' copies | etcd | Own disk | Hashing, coding | Rest |
|---|---|---|---|---|---|---|---|---|
| answer 0 | 389 | 70 | 2 | 595 | 843 | 1 | 0 | 5 |
| answer 1 | 386 | 1 | 2 | 246 | 626 | 0 | 0 | 4 |
| answer 2 | 358 | 602 | 1 | 911 | 955 | 6 | 2 | 6 |
| commitment | 576 | 0 | 1488 | 0 | 1135 | 0 | 0 | 157 |
| payload | 449 | 1987 | 502 | 1059 | 1114 | 24 | 6 | 35 |

### Inside the nodes until 90% have answered, mean ms

| Work | Count | Computing | Reading blobs | Rest |
|---|---|---|---|---|
| evaluation | 814 | 129 | 484 | 26 |

### Why the last 10% answered last

| Activity | Median site, s | The last 10%'s mean excess, s | Sites with this cause |
|---|---|---|---|
| Computing: training | 32.39 | 9.03 | 13 |
| Computing: audit answers | 0.29 | 0.12 | 0 |
| On disk: the site's state | 0.00 | 0.00 | 0 |
| On disk: weights hashed, payload written | 0.12 | 0.15 | 0 |
| Waiting: the workload's arrival delay | 2.83 | 2.85 | 2 |
| Waiting: a straggler's pause | 0.00 | 1.12 | 0 |
| Sending: paced by its own uplink | 0.86 | 12.91 | 22 |
| Waiting: a request that failed | 0.00 | 1.14 | 1 |
| Sending: round trip, shared link or node | 0.17 | 0.29 | 0 |
| Waiting: the commitment's reply | 2.70 | 5.90 | 2 |
| Waiting: the receipt | 2.38 | 1.22 | 0 |
| Waiting: an answer's reply | 3.28 | -0.60 | 0 |
| Waiting: the other sites | 0.00 | 0.00 | 0 |
| Waiting: the opening | 0.07 | -0.01 | 0 |
| Waiting: backoff and the rest | 0.01 | 0.02 | 0 |

### The last sites

| Site | Region | Machine | Cores stolen in training | Uplink, Mbit/s | Answered | Seconds |
|---|---|---|---|---|---|---|
| simulated-0024 | a | machine-29 | 2.99 | 3.00 | 83.48 | training 50.6; paced by its own uplink 19.7; the commitment's reply 4.1; the receipt 2.6 |
| simulated-0365 | c | machine-100 | 0.32 | 3.00 | 83.60 | training 45.1; paced by its own uplink 18.8; the commitment's reply 11.1; the workload's arrival delay 3.6 |
| simulated-0390 | a | machine-125 | 0.17 | 4.43 | 84.39 | training 46.8; paced by its own uplink 12.3; the workload's arrival delay 11.9; the commitment's reply 7.7 |
| simulated-0372 | a | machine-107 | 1.73 | 7.05 | 84.52 | training 45.7; the commitment's reply 13.3; the workload's arrival delay 10.1; paced by its own uplink 7.7 |
| simulated-0085 | b | machine-90 | 0.30 | 3.00 | 84.99 | training 46.0; paced by its own uplink 18.9; the commitment's reply 10.8; a straggler's pause 2.4 |
| simulated-0067 | b | machine-72 | 3.52 | 3.51 | 92.84 | training 68.2; paced by its own uplink 16.1; the workload's arrival delay 4.1; the receipt 1.7 |

### The nodes, s after the last answer or the close

| Node | Span | Of | Start | End |
|---|---|---|---|---|
| machine-2 | evaluation | simulated-0067 | 0.00 | 0.03 |
| machine-4 | evaluation | simulated-0067 | 0.12 | 0.15 |
| machine-4 | record_verdict | simulated-0067 | 0.15 | 0.67 |
| machine-3 | result |  | 0.53 | 0.83 |
| machine-3 | stage | reduction_s | 0.54 | 0.60 |
| machine-3 | stage | encoding_s | 0.54 | 0.60 |
| machine-2 | close_round |  | 0.54 | 0.81 |
| machine-2 | result |  | 0.54 | 0.85 |
| machine-2 | stage | reduction_s | 0.55 | 0.61 |
| machine-2 | stage | encoding_s | 0.55 | 0.61 |
| machine-3 | stage | validation_s | 0.61 | 0.67 |
| machine-3 | stage | storage_s | 0.61 | 0.63 |
| machine-2 | stage | validation_s | 0.62 | 0.68 |
| machine-2 | stage | storage_s | 0.62 | 0.66 |
| machine-4 | result |  | 0.66 | 0.96 |
| machine-4 | stage | reduction_s | 0.66 | 0.73 |
| machine-4 | stage | encoding_s | 0.67 | 0.73 |
| machine-3 | stage | attempts_s | 0.68 | 0.80 |
| machine-2 | stage | attempts_s | 0.68 | 0.82 |
| machine-4 | stage | validation_s | 0.74 | 0.80 |
| machine-4 | stage | storage_s | 0.74 | 0.76 |
| machine-3 | stage | report_s | 0.80 | 0.83 |
| machine-4 | stage | attempts_s | 0.81 | 0.93 |
| machine-2 | stage | agreement_s | 0.81 | 1.10 |
| machine-2 | end_round |  | 0.81 | 1.37 |
| machine-2 | stage | report_s | 0.82 | 0.85 |
| machine-4 | stage | report_s | 0.93 | 0.96 |
| machine-2 | stage | commit_s | 1.10 | 1.37 |
| machine-2 | swap_log_state | 2 | 1.10 | 1.37 |
| machine-3 | swap_log_state | 3 | 3.85 | 4.31 |
| machine-2 | swap_log_state | 3 | 3.86 | 4.85 |
| machine-4 | swap_log_state | 3 | 4.02 | 5.20 |

### A node begins to send the update, s after the same

| Node | Sites | First | 50% | 90% |
|---|---|---|---|---|
| machine-2 | 123 | 1.66 | 1.75 | 1.85 |
| machine-3 | 145 | 1.65 | 1.79 | 1.94 |
| machine-4 | 133 | 1.54 | 1.67 | 1.75 |

### The sites, s after the same

| Phase | Count | First | 50% | 90% | 95% | Last |
|---|---|---|---|---|---|---|
| Download begun | 400 | 1.52 | 1.66 | 1.71 | 1.72 | 1.80 |
| Download ended | 400 | 1.90 | 3.78 | 4.89 | 5.17 | 7.08 |
| Outcome received | 400 | 4.33 | 4.43 | 4.49 | 4.51 | 4.69 |
| Revision held | 400 | 4.33 | 4.46 | 4.89 | 5.17 | 7.08 |
| Acknowledgement at a node | 401 | 1.53 | 1.73 | 1.87 | 1.92 | 1.97 |
| Acknowledgement in etcd | 401 | 2.31 | 3.86 | 4.07 | 4.07 | 4.07 |

### From the same until a site holds the revision, mean s

| Sites | Regions | Median Mbit/s | Before the download | Applying | Own downlink | Network and node | Finality |
|---|---|---|---|---|---|---|---|
| Region a | {'a': 134} | 105 | 1.70 | 0.04 | 0.25 | 2.51 | 0.22 |
| Region b | {'b': 133} | 91 | 1.67 | 0.04 | 0.49 | 1.14 | 1.10 |
| Region c | {'c': 133} | 107 | 1.56 | 0.04 | 0.21 | 1.90 | 0.81 |
| 90th to 95th percentile | {'a': 17, 'b': 2, 'c': 1} | 58 | 1.70 | 0.04 | 0.60 | 2.67 | 0.00 |
| Last 5% | {'a': 14, 'b': 5, 'c': 1} | 24 | 1.68 | 0.03 | 1.79 | 2.32 | 0.00 |

### The nodes' cores from the first download until 95% hold the revision (3.7 s)

| Node | api_worker | core_worker | etcd | maintenance_worker | Other | Stolen | Idle | Peak busy | In, Mbit/s: mean, peak | Out | Disk busy, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| machine-0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.78 | 1.03 | 6.38 | 1.09 | 0, 2 | 0, 1 | 0%, 0 |
| machine-1 | 0.00 | 0.00 | 0.00 | 0.00 | 0.60 | 0.50 | 7.11 | 0.75 | 0, 2 | 0, 1 | 0%, 0 |
| machine-2 | 0.99 | 0.09 | 0.11 | 0.03 | 1.01 | 0.16 | 5.68 | 2.67 | 4, 7 | 1840, 3063 | 2%, 1 |
| machine-3 | 1.28 | 0.09 | 0.13 | 0.03 | 1.22 | 0.38 | 4.91 | 3.36 | 5, 9 | 2008, 3022 | 3%, 1 |
| machine-4 | 1.32 | 0.09 | 0.13 | 0.01 | 1.31 | 0.94 | 4.18 | 3.22 | 5, 7 | 2340, 3014 | 1%, 1 |

Round trips between nodes in ms, median and highest: 0-1: 4, 6; 0-2: 116, 125; 0-3: 122, 124; 0-4: 201, 205; 1-2: 116, 121; 1-3: 117, 124; 1-4: 200, 205; 2-3: 4, 103; 2-4: 309, 354; 3-4: 302, 354
