# Where the time goes: the full report

The output of `benchmarks/rounds/time_split/report.py` for the run of [where-the-time-goes.md](where-the-time-goes.md), which explains it.

Violations: []. Replay matches: True.
Processors: {'AMD EPYC': 140}.

## Round 1: healthy

`accepted_count` 399, `refusals` {}, `overhead_s` 11.5032, `publish_s` 2.5301, `round_s` 100.489, `ack_p99_s` 2.521, `max_receipt_gap_s` 7.0566. Closed at 124.9 s; deadline 124.9 s.

### Limits

| Seconds | Measured | Limit | Ratio |
|---|---|---|---|
| Opening to the last answer | 130.11 | 82.46 | 1.58 |
| Opening until 95% hold the revision | 136.42 | 84.70 | 1.61 |
| `overhead_s` | 11.50 | 6.84 | 1.68 |
| Last answer or close until 95% hold the revision | 6.30 | 2.24 | 2.81 |

Training 35.2 s, proving 0.23 s, audit after the close 4.6 s, publication 0.14 s, download of 5509629 bytes 2.1 s.

### Phases, s after the opening

| Phase | Sites | 50% | 90% | Last | Tail |
|---|---|---|---|---|---|
| Round seen | 400 | 0.72 | 1.24 | 1.81 | 0.57 |
| Trained | 400 | 46.68 | 71.81 | 118.27 | 46.46 |
| Upload begun | 400 | 51.82 | 75.46 | 124.25 | 48.79 |
| Receipt | 399 | 55.76 | 78.37 | 124.26 | 45.89 |
| Audit answered | 399 | 58.80 | 81.07 | 130.11 | 49.05 |
| Download begun | 400 | 131.77 | 131.82 | 131.95 | 0.13 |
| Download ended | 400 | 133.26 | 136.25 | 138.77 | 2.52 |
| Outcome received | 400 | 132.84 | 132.94 | 133.20 | 0.25 |
| Revision held | 400 | 133.26 | 136.25 | 138.77 | 2.52 |

### Requests, s

| Request | Count | Failed | Median | 99% | Slowest |
|---|---|---|---|---|---|
| answers 0 | 399 | 0 | 0.47 | 1.21 | 1.51 |
| answers 0, from its last byte | 399 | 0 | 0.39 | 1.11 | 1.49 |
| answers 1 | 399 | 0 | 0.26 | 0.67 | 0.99 |
| answers 1, from its last byte | 399 | 0 | 0.23 | 0.54 | 0.83 |
| answers 2 | 399 | 0 | 1.01 | 6.71 | 6.84 |
| answers 2, from its last byte | 399 | 0 | 0.53 | 1.90 | 2.40 |
| blobs | 400 | 0 | 1.48 | 5.05 | 6.96 |
| commitment | 533 | 0 | 0.19 | 1.82 | 2.59 |
| payload | 399 | 14 | 2.09 | 13.79 | 14.08 |
| payload, from its last byte | 399 | 0 | 0.69 | 2.52 | 3.91 |
| probe | 34480 | 0 | 0.01 | 0.29 | 1.92 |
| proof | 399 | 0 | 0.09 | 0.31 | 0.52 |
| revisions | 400 | 0 | 0.59 | 1.07 | 1.27 |
| roster-entry | 400 | 0 | 0.05 | 0.17 | 0.30 |
| time | 4417 | 0 | 0.07 | 0.57 | 1.23 |

### The mean site, until 90% have answered

| Activity | Seconds | Share |
|---|---|---|
| Computing: training | 49.41 | 61.0% |
| Computing: audit answers | 0.40 | 0.5% |
| On disk: the site's state | 0.00 | 0.0% |
| On disk: weights hashed, payload written | 0.32 | 0.4% |
| Waiting: the workload's arrival delay | 4.14 | 5.1% |
| Waiting: a straggler's pause | 0.57 | 0.7% |
| Sending: paced by its own uplink | 2.37 | 2.9% |
| Waiting: a request that failed | 0.01 | 0.0% |
| Sending: round trip, shared link or node | 0.48 | 0.6% |
| Waiting: the commitment's reply | 0.46 | 0.6% |
| Waiting: the receipt | 0.78 | 1.0% |
| Waiting: an answer's reply | 1.16 | 1.4% |
| Waiting: the other sites | 20.17 | 24.9% |
| Waiting: the opening | 0.77 | 1.0% |
| Waiting: backoff and the rest | 0.02 | 0.0% |

### The nodes' cores from the first upload until 90% have answered (42.8 s)

| Node | api_worker | core_worker | etcd | maintenance_worker | Other | Stolen | Idle | Peak busy | In, Mbit/s: mean, peak | Out | Disk busy, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| node 0 | 1.06 | 0.79 | 0.25 | 0.02 | 0.99 | 1.01 | 3.93 | 5.60 | 475, 1135 | 428, 1215 | 11%, 34 |
| node 1 | 0.97 | 0.73 | 0.16 | 0.01 | 0.82 | 0.69 | 4.68 | 5.14 | 491, 1229 | 435, 1096 | 11%, 35 |
| node 2 | 0.65 | 0.76 | 0.15 | 0.01 | 0.75 | 0.31 | 5.43 | 4.30 | 420, 966 | 309, 699 | 8%, 35 |
| node 3 | 0.54 | 0.81 | 0.15 | 0.02 | 0.38 | 4.21 | 1.90 | 3.28 | 476, 988 | 195, 462 | 29%, 34 |
| node 4 | 0.20 | 0.12 | 0.13 | 0.01 | 0.50 | 0.47 | 6.71 | 1.36 | 8, 49 | 1, 3 | 4%, 2 |

Round trips between nodes in ms, median and highest: 0-1: 5, 48; 0-2: 73, 103; 0-3: 90, 172; 0-4: 153, 169; 1-2: 72, 137; 1-3: 88, 312; 1-4: 152, 167; 2-3: 22, 159; 2-4: 252, 274; 3-4: 269, 349

### Inside the nodes until 90% have answered, mean ms

| Work | Count | The site's bytes | An upload permit | Peers' copies | etcd | Own disk | Hashing, coding | Rest |
|---|---|---|---|---|---|---|---|---|
| answer 0 | 365 | 74 | 0 | 173 | 142 | 2 | 0 | 10 |
| answer 1 | 362 | 1 | 0 | 98 | 43 | 0 | 0 | 6 |
| answer 2 | 360 | 872 | 0 | 314 | 157 | 15 | 4 | 11 |
| commitment | 493 | 0 | 46 | 0 | 152 | 1 | 0 | 34 |
| payload | 427 | 2030 | 13 | 422 | 138 | 50 | 10 | 25 |

### Inside the nodes until 90% have answered, mean ms

| Work | Count | Computing | Reading blobs | Rest |
|---|---|---|---|---|
| evaluation | 718 | 261 | 418 | 4 |

### Why the last 10% answered last

| Activity | Median site, s | The last 10%'s mean excess, s | Sites with this cause |
|---|---|---|---|
| Computing: training | 45.71 | 36.86 | 34 |
| Computing: audit answers | 0.39 | 0.23 | 0 |
| On disk: the site's state | 0.00 | 0.00 | 0 |
| On disk: weights hashed, payload written | 0.20 | 0.19 | 0 |
| Waiting: the workload's arrival delay | 3.03 | 4.83 | 4 |
| Waiting: a straggler's pause | 0.00 | 0.54 | 0 |
| Sending: paced by its own uplink | 0.88 | 4.40 | 1 |
| Waiting: a request that failed | 0.00 | 0.02 | 0 |
| Sending: round trip, shared link or node | 0.20 | 0.44 | 0 |
| Waiting: the commitment's reply | 0.21 | 0.21 | 0 |
| Waiting: the receipt | 0.69 | -0.12 | 0 |
| Waiting: an answer's reply | 1.15 | -0.13 | 0 |
| Waiting: the other sites | 0.00 | 0.00 | 0 |
| Waiting: the opening | 0.72 | 0.07 | 0 |
| Waiting: backoff and the rest | 0.01 | 0.00 | 0 |

### The last sites

| Site | Region | Machine | Cores stolen in training | Uplink, Mbit/s | Answered | Seconds |
|---|---|---|---|---|---|---|
| simulated-0038 | c | machine 107 | 3.70 | 163.59 | 124.51 | training 116.1; the workload's arrival delay 2.3; round trip, shared link or node 1.3; an answer's reply 1.1 |
| simulated-0007 | b | machine 52 | 2.82 | 3.00 | 124.63 | training 96.8; paced by its own uplink 19.7; the workload's arrival delay 3.3; a straggler's pause 1.4 |
| simulated-0338 | c | machine 117 | 3.97 | 31.77 | 125.51 | training 103.9; the workload's arrival delay 14.2; paced by its own uplink 1.6; the opening 1.3 |
| simulated-0173 | c | machine 107 | 3.69 | 34.55 | 126.71 | training 116.2; the workload's arrival delay 2.4; round trip, shared link or node 1.8; paced by its own uplink 1.3 |
| simulated-0068 | c | machine 117 | 3.98 | 169.99 | 127.22 | training 104.0; the workload's arrival delay 6.2; round trip, shared link or node 4.7; an answer's reply 2.6 |
| simulated-0206 | c | machine 118 | 4.31 | 3.00 | 130.11 | training 98.7; paced by its own uplink 19.9; the workload's arrival delay 4.0; a straggler's pause 1.9 |
| simulated-0308 | c | machine 107 | 3.70 | 168.01 | late | training 115.8; the workload's arrival delay 6.5; the opening 1.2; weights hashed, payload written 0.8 |

### The nodes, s after the last answer or the close

| Node | Span | Of | Start | End |
|---|---|---|---|---|
| node 0 | evaluation | simulated-0206 | -0.10 | -0.06 |
| node 3 | evaluation | simulated-0206 | -0.07 | 0.06 |
| node 3 | record_verdict | simulated-0206 | 0.06 | 0.25 |
| node 0 | end_round |  | 0.20 | 1.54 |
| node 0 | stage | agreement_s | 0.20 | 1.43 |
| node 1 | result |  | 0.20 | 0.93 |
| node 1 | stage | reduction_s | 0.20 | 0.77 |
| node 0 | result |  | 0.20 | 0.99 |
| node 1 | stage | exchange_s | 0.21 | 0.60 |
| node 0 | stage | reduction_s | 0.21 | 0.69 |
| node 3 | result |  | 0.23 | 1.98 |
| node 0 | stage | exchange_s | 0.23 | 0.58 |
| node 2 | result |  | 0.23 | 1.38 |
| node 2 | stage | reduction_s | 0.23 | 1.22 |
| node 3 | stage | reduction_s | 0.23 | 1.22 |
| node 2 | stage | exchange_s | 0.24 | 0.70 |
| node 3 | stage | exchange_s | 0.27 | 1.04 |
| node 0 | stage | encoding_s | 0.58 | 0.66 |
| node 1 | stage | encoding_s | 0.60 | 0.65 |
| node 0 | stage | apply_s | 0.69 | 0.72 |
| node 2 | stage | encoding_s | 0.70 | 0.74 |
| node 0 | stage | validation_s | 0.72 | 0.92 |
| node 0 | stage | storage_s | 0.72 | 0.78 |
| node 1 | stage | validation_s | 0.79 | 0.89 |
| node 1 | stage | storage_s | 0.79 | 0.82 |
| node 1 | stage | report_s | 0.90 | 0.93 |
| node 0 | stage | report_s | 0.93 | 0.99 |
| node 3 | stage | encoding_s | 1.04 | 1.16 |
| node 3 | stage | apply_s | 1.23 | 1.27 |
| node 2 | stage | storage_s | 1.23 | 1.28 |
| node 2 | stage | validation_s | 1.23 | 1.34 |
| node 3 | stage | validation_s | 1.27 | 1.82 |
| node 3 | stage | storage_s | 1.27 | 1.50 |
| node 2 | stage | report_s | 1.35 | 1.38 |
| node 0 | stage | commit_s | 1.43 | 1.54 |
| node 0 | swap_log_state |  | 1.43 | 1.54 |
| node 3 | stage | report_s | 1.83 | 1.98 |
| node 0 | swap_log_state | 1 | 2.25 | 2.54 |
| node 1 | swap_log_state | 1 | 2.30 | 3.10 |
| node 2 | swap_log_state | 1 | 2.34 | 3.09 |
| node 3 | swap_log_state | 1 | 2.45 | 3.19 |
| node 4 | swap_log_state | 1 | 2.58 | 3.55 |

### A node begins to send the update, s after the same

| Node | Sites | First | 50% | 90% |
|---|---|---|---|---|
| node 0 | 73 | 1.64 | 1.74 | 1.82 |
| node 1 | 61 | 1.64 | 1.70 | 1.79 |
| node 2 | 93 | 1.62 | 1.71 | 1.81 |
| node 3 | 40 | 1.69 | 1.79 | 1.88 |
| node 4 | 133 | 3.89 | 4.18 | 4.71 |

### The sites, s after the same

| Phase | Count | First | 50% | 90% | 95% | Last |
|---|---|---|---|---|---|---|
| Download begun | 400 | 1.60 | 1.65 | 1.71 | 1.73 | 1.83 |
| Download ended | 400 | 1.98 | 3.15 | 6.13 | 6.30 | 8.65 |
| Outcome received | 400 | 2.62 | 2.73 | 2.83 | 2.88 | 3.08 |
| Revision held | 400 | 2.63 | 3.15 | 6.13 | 6.30 | 8.65 |
| Acknowledgement at a node | 401 | 1.61 | 1.72 | 1.83 | 1.87 | 2.00 |
| Acknowledgement in etcd | 401 | 1.77 | 2.58 | 2.63 | 2.69 | 2.76 |

### From the same until a site holds the revision, mean s

| Sites | Regions | Median Mbit/s | Before the download | Applying | Own downlink | Network and node | Finality |
|---|---|---|---|---|---|---|---|
| Region a | {'a': 134} | 105 | 1.65 | 0.05 | 0.29 | 0.92 | 0.05 |
| Region b | {'b': 133} | 91 | 1.65 | 0.05 | 0.50 | 0.97 | 0.07 |
| Region c | {'c': 133} | 107 | 1.69 | 0.05 | 0.28 | 3.70 | 0.00 |
| 90th to 95th percentile | {'c': 20} | 125 | 1.69 | 0.05 | 0.05 | 4.42 | 0.00 |
| Last 5% | {'b': 1, 'c': 19} | 30 | 1.68 | 0.05 | 1.21 | 3.70 | 0.00 |

### The nodes' cores from the first download until 95% hold the revision (4.7 s)

| Node | api_worker | core_worker | etcd | maintenance_worker | Other | Stolen | Idle | Peak busy | In, Mbit/s: mean, peak | Out | Disk busy, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| node 0 | 0.86 | 0.12 | 0.25 | 0.12 | 0.99 | 2.47 | 3.25 | 2.87 | 4, 9 | 724, 2439 | 10%, 1 |
| node 1 | 0.69 | 0.09 | 0.15 | 0.10 | 0.69 | 2.50 | 3.83 | 2.11 | 5, 12 | 638, 2182 | 10%, 1 |
| node 2 | 0.82 | 0.09 | 0.14 | 0.04 | 0.95 | 0.23 | 5.84 | 2.93 | 7, 18 | 958, 2897 | 2%, 1 |
| node 3 | 0.73 | 0.16 | 0.15 | 0.01 | 0.40 | 4.22 | 2.32 | 1.79 | 12, 33 | 384, 1238 | 16%, 1 |
| node 4 | 0.96 | 0.18 | 0.13 | 0.00 | 1.03 | 1.08 | 4.66 | 3.19 | 43, 112 | 1355, 2915 | 4%, 20 |

Round trips between nodes in ms, median and highest: 0-1: 11, 144; 0-2: 76, 194; 0-3: 92, 306; 0-4: 201, 221; 1-2: 75, 189; 1-3: 98, 302; 1-4: 199, 225; 2-3: 15, 207; 2-4: 299, 306; 3-4: 303, 456

## Round 2: healthy

`accepted_count` 397, `refusals` {}, `overhead_s` 6.9292, `publish_s` 3.9882, `round_s` 123.4374, `ack_p99_s` 2.2703, `max_receipt_gap_s` 8.9356. Closed at 124.9 s; deadline 124.9 s.

### Limits

| Seconds | Measured | Limit | Ratio |
|---|---|---|---|
| Opening to the last answer | 121.45 | 64.03 | 1.90 |
| Opening until 95% hold the revision | 131.84 | 66.27 | 1.99 |
| `overhead_s` | 6.93 | 2.24 | 3.09 |
| Last answer or close until 95% hold the revision | 6.93 | 2.24 | 3.09 |

Training 27.6 s, proving 0.23 s, audit after the close 0.0 s, publication 0.14 s, download of 5582528 bytes 2.1 s.

### Phases, s after the opening

| Phase | Sites | 50% | 90% | Last | Tail |
|---|---|---|---|---|---|
| Round seen | 400 | 0.07 | 0.11 | 0.23 | 0.12 |
| Trained | 400 | 43.24 | 62.53 | 148.39 | 85.86 |
| Upload begun | 400 | 47.98 | 69.88 | 153.25 | 83.37 |
| Receipt | 397 | 51.22 | 73.02 | 118.42 | 45.41 |
| Audit answered | 397 | 54.13 | 76.98 | 121.45 | 44.47 |
| Download begun | 400 | 127.67 | 127.89 | 153.85 | 25.96 |
| Download ended | 400 | 129.49 | 131.65 | 154.15 | 22.50 |
| Outcome received | 400 | 128.97 | 129.01 | 153.98 | 24.96 |
| Revision held | 400 | 129.50 | 131.65 | 154.15 | 22.50 |

### Requests, s

| Request | Count | Failed | Median | 99% | Slowest |
|---|---|---|---|---|---|
| answers 0 | 397 | 0 | 0.44 | 1.18 | 1.42 |
| answers 0, from its last byte | 397 | 0 | 0.37 | 0.95 | 1.14 |
| answers 1 | 397 | 0 | 0.26 | 0.53 | 0.75 |
| answers 1, from its last byte | 397 | 0 | 0.24 | 0.43 | 0.60 |
| answers 2 | 397 | 0 | 0.94 | 6.72 | 7.21 |
| answers 2, from its last byte | 397 | 0 | 0.44 | 1.47 | 1.88 |
| blobs | 400 | 0 | 1.81 | 4.77 | 6.49 |
| commitment | 521 | 3 | 0.18 | 1.69 | 2.63 |
| payload | 397 | 4 | 1.89 | 13.34 | 13.75 |
| payload, from its last byte | 397 | 0 | 0.52 | 2.27 | 2.98 |
| probe | 35483 | 0 | 0.01 | 0.44 | 1.86 |
| proof | 397 | 0 | 0.07 | 0.31 | 0.39 |
| time | 4403 | 0 | 0.07 | 0.60 | 1.28 |

### The mean site, until 90% have answered

| Activity | Seconds | Share |
|---|---|---|
| Computing: training | 46.25 | 60.1% |
| Computing: audit answers | 0.34 | 0.4% |
| On disk: the site's state | 0.00 | 0.0% |
| On disk: weights hashed, payload written | 0.27 | 0.4% |
| Waiting: the workload's arrival delay | 4.24 | 5.5% |
| Waiting: a straggler's pause | 0.56 | 0.7% |
| Sending: paced by its own uplink | 2.42 | 3.1% |
| Waiting: a request that failed | 0.00 | 0.0% |
| Sending: round trip, shared link or node | 0.48 | 0.6% |
| Waiting: the commitment's reply | 0.41 | 0.5% |
| Waiting: the receipt | 0.59 | 0.8% |
| Waiting: an answer's reply | 1.02 | 1.3% |
| Waiting: the other sites | 20.30 | 26.4% |
| Waiting: the opening | 0.07 | 0.1% |
| Waiting: backoff and the rest | 0.02 | 0.0% |

### The nodes' cores from the first upload until 90% have answered (46.3 s)

| Node | api_worker | core_worker | etcd | maintenance_worker | Other | Stolen | Idle | Peak busy | In, Mbit/s: mean, peak | Out | Disk busy, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| node 0 | 1.04 | 0.74 | 0.27 | 0.08 | 1.05 | 1.13 | 3.71 | 5.32 | 491, 1131 | 435, 1138 | 12%, 31 |
| node 1 | 0.84 | 0.60 | 0.15 | 0.06 | 0.84 | 0.20 | 5.37 | 4.90 | 496, 1186 | 411, 1014 | 7%, 31 |
| node 2 | 0.68 | 0.73 | 0.17 | 0.06 | 0.80 | 0.21 | 5.42 | 4.98 | 439, 1030 | 298, 891 | 8%, 31 |
| node 3 | 0.53 | 0.63 | 0.18 | 0.04 | 0.64 | 3.16 | 2.85 | 3.64 | 396, 945 | 230, 591 | 21%, 31 |
| node 4 | 0.21 | 0.10 | 0.12 | 0.01 | 0.42 | 0.10 | 7.20 | 1.28 | 15, 195 | 10, 73 | 2%, 2 |

Round trips between nodes in ms, median and highest: 0-1: 5, 70; 0-2: 73, 114; 0-3: 82, 174; 0-4: 152, 180; 1-2: 71, 84; 1-3: 79, 167; 1-4: 150, 155; 2-3: 11, 81; 2-4: 251, 294; 3-4: 262, 318

### Inside the nodes until 90% have answered, mean ms

| Work | Count | The site's bytes | An upload permit | Peers' copies | etcd | Own disk | Hashing, coding | Rest |
|---|---|---|---|---|---|---|---|---|
| answer 0 | 365 | 78 | 0 | 126 | 149 | 2 | 0 | 11 |
| answer 1 | 363 | 1 | 0 | 89 | 51 | 0 | 0 | 6 |
| answer 2 | 358 | 880 | 0 | 194 | 159 | 15 | 4 | 12 |
| commitment | 486 | 0 | 19 | 0 | 155 | 0 | 0 | 32 |
| payload | 416 | 2101 | 17 | 231 | 142 | 53 | 10 | 21 |

### Inside the nodes until 90% have answered, mean ms

| Work | Count | Computing | Reading blobs | Rest |
|---|---|---|---|---|
| evaluation | 715 | 197 | 98 | 3 |

### Why the last 10% answered last

| Activity | Median site, s | The last 10%'s mean excess, s | Sites with this cause |
|---|---|---|---|
| Computing: training | 42.94 | 28.73 | 29 |
| Computing: audit answers | 0.35 | 0.22 | 0 |
| On disk: the site's state | 0.00 | 0.00 | 0 |
| On disk: weights hashed, payload written | 0.13 | 0.20 | 0 |
| Waiting: the workload's arrival delay | 3.09 | 6.33 | 7 |
| Waiting: a straggler's pause | 0.00 | 0.68 | 0 |
| Sending: paced by its own uplink | 0.81 | 4.03 | 3 |
| Waiting: a request that failed | 0.00 | 0.00 | 0 |
| Sending: round trip, shared link or node | 0.18 | 0.43 | 0 |
| Waiting: the commitment's reply | 0.20 | 0.19 | 0 |
| Waiting: the receipt | 0.52 | -0.02 | 0 |
| Waiting: an answer's reply | 1.07 | -0.05 | 0 |
| Waiting: the other sites | 0.00 | 0.00 | 0 |
| Waiting: the opening | 0.07 | 0.01 | 0 |
| Waiting: backoff and the rest | 0.01 | 0.00 | 0 |

### The last sites

| Site | Region | Machine | Cores stolen in training | Uplink, Mbit/s | Answered | Seconds |
|---|---|---|---|---|---|---|
| simulated-0068 | c | machine 117 | 3.54 | 169.99 | 103.91 | training 90.9; round trip, shared link or node 3.3; an answer's reply 2.2; the workload's arrival delay 1.9 |
| simulated-0007 | b | machine 52 | 1.71 | 3.00 | 104.06 | training 76.0; paced by its own uplink 19.1; the workload's arrival delay 3.1; a straggler's pause 2.8 |
| simulated-0393 | a | machine 46 | 2.42 | 10.08 | 104.76 | training 73.0; the workload's arrival delay 24.2; paced by its own uplink 5.4; audit answers 0.8 |
| simulated-0173 | c | machine 107 | 3.44 | 34.55 | 112.81 | training 104.7; the workload's arrival delay 2.9; paced by its own uplink 1.5; an answer's reply 1.4 |
| simulated-0308 | c | machine 107 | 3.43 | 168.01 | 114.00 | training 104.4; the workload's arrival delay 3.1; round trip, shared link or node 1.7; an answer's reply 1.5 |
| simulated-0038 | c | machine 107 | 3.43 | 163.59 | 121.45 | training 105.1; the workload's arrival delay 8.5; round trip, shared link or node 3.0; an answer's reply 1.9 |
| simulated-0109 | b | machine 86 | 5.25 | 53.51 | late | training 124.6; weights hashed, payload written 0.2; the opening 0.1; the site's state 0.0 |
| simulated-0244 | b | machine 86 | 5.25 | 74.50 | late | training 124.7; weights hashed, payload written 0.1; the opening 0.1; the site's state 0.0 |
| simulated-0379 | b | machine 86 | 5.26 | 27.71 | late | training 124.8; the opening 0.1; weights hashed, payload written 0.1; the site's state 0.0 |

### The nodes, s after the last answer or the close

| Node | Span | Of | Start | End |
|---|---|---|---|---|
| node 0 | close_round |  | 0.15 | 0.26 |
| node 0 | end_round |  | 0.27 | 2.65 |
| node 0 | stage | agreement_s | 0.27 | 2.46 |
| node 1 | result |  | 0.28 | 2.35 |
| node 1 | stage | reduction_s | 0.28 | 2.19 |
| node 1 | stage | exchange_s | 0.29 | 1.88 |
| node 2 | result |  | 0.32 | 1.19 |
| node 2 | stage | reduction_s | 0.32 | 1.05 |
| node 0 | result |  | 0.32 | 3.10 |
| node 2 | stage | exchange_s | 0.33 | 0.69 |
| node 0 | stage | reduction_s | 0.33 | 2.04 |
| node 3 | stage | exchange_s | 0.33 | 0.74 |
| node 3 | result |  | 0.33 | 1.74 |
| node 3 | stage | reduction_s | 0.33 | 0.96 |
| node 0 | stage | exchange_s | 0.46 | 1.24 |
| node 2 | stage | encoding_s | 0.69 | 0.72 |
| node 3 | stage | encoding_s | 0.74 | 0.85 |
| node 3 | stage | apply_s | 0.96 | 1.03 |
| node 3 | stage | validation_s | 1.03 | 1.61 |
| node 3 | stage | storage_s | 1.03 | 1.19 |
| node 2 | stage | validation_s | 1.06 | 1.16 |
| node 2 | stage | storage_s | 1.06 | 1.10 |
| node 2 | stage | report_s | 1.16 | 1.19 |
| node 0 | stage | encoding_s | 1.24 | 1.48 |
| node 3 | stage | report_s | 1.62 | 1.74 |
| node 1 | stage | encoding_s | 1.88 | 1.95 |
| node 0 | stage | apply_s | 2.04 | 2.14 |
| node 0 | stage | validation_s | 2.14 | 2.95 |
| node 0 | stage | storage_s | 2.14 | 2.33 |
| node 1 | stage | validation_s | 2.20 | 2.31 |
| node 1 | stage | storage_s | 2.20 | 2.23 |
| node 1 | stage | report_s | 2.32 | 2.35 |
| node 0 | stage | commit_s | 2.46 | 2.65 |
| node 0 | swap_log_state | 1 | 2.46 | 2.65 |
| node 0 | stage | report_s | 2.97 | 3.10 |
| node 0 | swap_log_state | 2 | 3.44 | 3.83 |
| node 1 | swap_log_state | 2 | 3.59 | 4.49 |
| node 2 | swap_log_state | 2 | 3.63 | 4.52 |
| node 3 | swap_log_state | 2 | 3.63 | 4.67 |
| node 4 | swap_log_state | 2 | 3.68 | 5.19 |

### A node begins to send the update, s after the same

| Node | Sites | First | 50% | 90% |
|---|---|---|---|---|
| node 0 | 68 | 2.78 | 2.99 | 3.18 |
| node 1 | 66 | 2.74 | 2.85 | 2.91 |
| node 2 | 74 | 2.73 | 2.83 | 3.07 |
| node 3 | 59 | 2.76 | 2.93 | 3.13 |
| node 4 | 133 | 4.44 | 4.64 | 4.81 |

### The sites, s after the same

| Phase | Count | First | 50% | 90% | 95% | Last |
|---|---|---|---|---|---|---|
| Download begun | 400 | 2.71 | 2.76 | 2.98 | 3.01 | 28.94 |
| Download ended | 400 | 3.03 | 4.58 | 6.74 | 6.93 | 29.24 |
| Outcome received | 400 | 3.99 | 4.06 | 4.10 | 4.13 | 29.07 |
| Revision held | 400 | 3.99 | 4.59 | 6.74 | 6.93 | 29.24 |
| Acknowledgement at a node | 402 | 1.23 | 2.83 | 3.08 | 3.16 | 3.25 |
| Acknowledgement in etcd | 402 | 1.23 | 3.59 | 3.72 | 3.99 | 4.00 |

### From the same until a site holds the revision, mean s

| Sites | Regions | Median Mbit/s | Before the download | Applying | Own downlink | Network and node | Finality |
|---|---|---|---|---|---|---|---|
| Region a | {'a': 134} | 105 | 2.77 | 0.05 | 0.23 | 1.28 | 0.12 |
| Region b | {'b': 133} | 91 | 3.38 | 0.05 | 0.55 | 0.67 | 0.18 |
| Region c | {'c': 133} | 107 | 2.77 | 0.05 | 0.23 | 3.36 | 0.00 |
| 90th to 95th percentile | {'b': 1, 'c': 19} | 68 | 2.77 | 0.05 | 0.31 | 3.68 | 0.00 |
| Last 5% | {'b': 7, 'c': 13} | 21 | 6.43 | 0.05 | 1.59 | 2.31 | 0.00 |

### The nodes' cores from the first download until 95% hold the revision (4.2 s)

| Node | api_worker | core_worker | etcd | maintenance_worker | Other | Stolen | Idle | Peak busy | In, Mbit/s: mean, peak | Out | Disk busy, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| node 0 | 1.33 | 0.22 | 0.25 | 0.11 | 0.55 | 3.87 | 1.67 | 2.89 | 32, 57 | 778, 1700 | 23%, 1 |
| node 1 | 0.90 | 0.08 | 0.13 | 0.07 | 0.86 | 1.08 | 4.97 | 2.39 | 17, 50 | 811, 2636 | 5%, 1 |
| node 2 | 0.92 | 0.11 | 0.14 | 0.03 | 0.91 | 1.00 | 4.98 | 2.51 | 18, 60 | 808, 2533 | 4%, 1 |
| node 3 | 0.87 | 0.12 | 0.17 | 0.02 | 0.54 | 3.94 | 2.37 | 2.09 | 10, 61 | 647, 1967 | 13%, 1 |
| node 4 | 0.99 | 0.10 | 0.10 | 0.01 | 1.06 | 0.27 | 5.55 | 3.15 | 52, 148 | 1534, 2863 | 3%, 22 |

Round trips between nodes in ms, median and highest: 0-1: 22, 256; 0-2: 105, 273; 0-3: 103, 283; 0-4: 211, 295; 1-2: 75, 180; 1-3: 87, 203; 1-4: 198, 206; 2-3: 22, 129; 2-4: 299, 304; 3-4: 305, 344

## Round 3: region a lost at 50.0 s

`accepted_count` 396, `refusals` {}, `overhead_s` 18.3344, `publish_s` 2.9151, `round_s` 124.0225, `ack_p99_s` 23.709, `max_receipt_gap_s` 11.8253. Closed at 126.4 s; deadline 124.8 s.

### Limits

| Seconds | Measured | Limit | Ratio |
|---|---|---|---|
| Opening to the last answer | 139.39 | 71.39 | 1.95 |
| Opening until 95% hold the revision | 144.73 | 74.19 | 1.95 |
| `overhead_s` | 18.33 | 13.29 | 1.38 |
| Last answer or close until 95% hold the revision | 5.34 | 2.80 | 1.91 |

Training 25.9 s, proving 0.22 s, audit after the close 10.5 s, publication 0.5 s, download of 5656784 bytes 2.3 s.

### Phases, s after the opening

| Phase | Sites | 50% | 90% | Last | Tail |
|---|---|---|---|---|---|
| Round seen | 400 | 0.08 | 0.15 | 0.48 | 0.33 |
| Trained | 400 | 42.17 | 61.40 | 128.15 | 66.75 |
| Upload begun | 400 | 46.53 | 68.37 | 151.28 | 82.91 |
| Receipt | 396 | 61.20 | 78.98 | 126.40 | 47.42 |
| Audit answered | 396 | 67.59 | 84.73 | 139.39 | 54.66 |
| Download begun | 400 | 140.86 | 140.91 | 152.00 | 11.09 |
| Download ended | 400 | 143.00 | 144.32 | 152.23 | 7.91 |
| Outcome received | 400 | 142.68 | 142.80 | 152.14 | 9.33 |
| Revision held | 400 | 143.01 | 144.33 | 152.23 | 7.90 |

### Requests, s

| Request | Count | Failed | Median | 99% | Slowest |
|---|---|---|---|---|---|
| answers 0 | 395 | 11 | 1.15 | 5.51 | 8.04 |
| answers 0, from its last byte | 395 | 0 | 1.05 | 5.43 | 7.44 |
| answers 1 | 393 | 13 | 0.58 | 2.97 | 3.50 |
| answers 1, from its last byte | 393 | 0 | 0.56 | 2.96 | 3.48 |
| answers 2 | 395 | 17 | 2.78 | 9.19 | 11.38 |
| answers 2, from its last byte | 395 | 0 | 1.85 | 8.85 | 11.02 |
| blobs | 400 | 0 | 2.20 | 4.97 | 8.74 |
| commitment | 561 | 114 | 0.88 | 15.89 | 19.21 |
| payload | 393 | 45 | 3.81 | 17.55 | 27.01 |
| payload, from its last byte | 393 | 0 | 2.44 | 10.83 | 14.92 |
| probe | 50411 | 0 | 0.01 | 10.00 | 10.02 |
| proof | 396 | 0 | 0.10 | 0.49 | 0.78 |
| submission | 41 | 26 | 1.54 | 2.39 | 2.39 |
| time | 3558 | 237 | 0.09 | 0.88 | 1.10 |

### The mean site, until 90% have answered

| Activity | Seconds | Share |
|---|---|---|
| Computing: training | 45.39 | 53.6% |
| Computing: audit answers | 0.35 | 0.4% |
| On disk: the site's state | 0.00 | 0.0% |
| On disk: weights hashed, payload written | 0.31 | 0.4% |
| Waiting: the workload's arrival delay | 4.48 | 5.3% |
| Waiting: a straggler's pause | 0.55 | 0.6% |
| Sending: paced by its own uplink | 2.45 | 2.9% |
| Waiting: a request that failed | 1.47 | 1.7% |
| Sending: round trip, shared link or node | 0.47 | 0.6% |
| Waiting: the commitment's reply | 4.16 | 4.9% |
| Waiting: the receipt | 2.90 | 3.4% |
| Waiting: an answer's reply | 4.20 | 5.0% |
| Waiting: the other sites | 17.90 | 21.1% |
| Waiting: the opening | 0.08 | 0.1% |
| Waiting: backoff and the rest | 0.03 | 0.0% |

### The nodes' cores from the first upload until 90% have answered (56.5 s)

| Node | api_worker | core_worker | etcd | maintenance_worker | Other | Stolen | Idle | Peak busy | In, Mbit/s: mean, peak | Out | Disk busy, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| node 0 | 0.31 | 0.13 | 0.08 | 0.02 | 0.72 | 3.33 | 3.43 | 3.15 | 123, 686 | 102, 603 | 10%, 14 |
| node 1 | 0.32 | 0.18 | 0.04 | 0.02 | 0.66 | 0.86 | 6.04 | 4.99 | 160, 1052 | 145, 1080 | 3%, 17 |
| node 2 | 0.95 | 0.57 | 0.11 | 0.03 | 0.83 | 0.45 | 5.11 | 4.23 | 454, 1100 | 388, 803 | 8%, 42 |
| node 3 | 0.77 | 0.62 | 0.14 | 0.05 | 0.54 | 2.98 | 2.93 | 3.68 | 441, 851 | 323, 942 | 17%, 42 |
| node 4 | 0.57 | 0.71 | 0.10 | 0.01 | 0.60 | 0.70 | 5.39 | 4.17 | 332, 788 | 180, 540 | 7%, 33 |

Round trips between nodes in ms, median and highest: 0-1: 17, 277; 0-2: 84, 436; 0-3: 94, 280; 0-4: 165, 277; 1-2: 72, 92; 1-3: 80, 167; 1-4: 152, 185; 2-3: 12, 129; 2-4: 256, 344; 3-4: 268, 351

### Inside the nodes until 90% have answered, mean ms

| Work | Count | The site's bytes | An upload permit | Peers' copies | etcd | Own disk | Hashing, coding | Rest |
|---|---|---|---|---|---|---|---|---|
| answer 0 | 375 | 71 | 0 | 834 | 493 | 2 | 0 | 13 |
| answer 1 | 369 | 1 | 0 | 304 | 251 | 0 | 0 | 11 |
| answer 2 | 356 | 768 | 1 | 1795 | 591 | 14 | 3 | 28 |
| commitment | 592 | 0 | 1740 | 0 | 966 | 2 | 0 | 86 |
| payload | 442 | 1664 | 309 | 1649 | 453 | 53 | 10 | 97 |

### Inside the nodes until 90% have answered, mean ms

| Work | Count | Computing | Reading blobs | Rest |
|---|---|---|---|---|
| evaluation | 689 | 237 | 1065 | 59 |

### Why the last 10% answered last

| Activity | Median site, s | The last 10%'s mean excess, s | Sites with this cause |
|---|---|---|---|
| Computing: training | 41.60 | 22.17 | 25 |
| Computing: audit answers | 0.36 | 0.18 | 0 |
| On disk: the site's state | 0.00 | 0.00 | 0 |
| On disk: weights hashed, payload written | 0.14 | 0.23 | 0 |
| Waiting: the workload's arrival delay | 2.82 | 4.74 | 2 |
| Waiting: a straggler's pause | 0.00 | 1.03 | 0 |
| Sending: paced by its own uplink | 0.88 | 7.24 | 7 |
| Waiting: a request that failed | 0.00 | 0.90 | 0 |
| Sending: round trip, shared link or node | 0.20 | 0.15 | 0 |
| Waiting: the commitment's reply | 2.53 | 3.46 | 5 |
| Waiting: the receipt | 2.41 | 0.53 | 0 |
| Waiting: an answer's reply | 3.92 | -1.12 | 0 |
| Waiting: the other sites | 0.00 | 0.00 | 0 |
| Waiting: the opening | 0.08 | 0.03 | 0 |
| Waiting: backoff and the rest | 0.02 | 0.01 | 0 |

### The last sites

| Site | Region | Machine | Cores stolen in training | Uplink, Mbit/s | Answered | Seconds |
|---|---|---|---|---|---|---|
| simulated-0007 | b | machine 52 | 1.70 | 3.00 | 111.85 | training 75.0; paced by its own uplink 18.9; the workload's arrival delay 9.9; a straggler's pause 2.8 |
| simulated-0206 | c | machine 118 | 3.90 | 3.00 | 112.55 | training 78.5; paced by its own uplink 18.5; the workload's arrival delay 4.4; an answer's reply 2.8 |
| simulated-0393 | a | machine 46 | 2.72 | 10.08 | 113.01 | training 78.2; the workload's arrival delay 25.4; paced by its own uplink 5.3; an answer's reply 1.9 |
| simulated-0071 | c | machine 118 | 3.88 | 84.24 | 115.19 | training 79.3; the workload's arrival delay 30.0; an answer's reply 2.5; the receipt 1.6 |
| simulated-0138 | a | machine 6 | 4.36 | 132.64 | 117.56 | training 109.5; an answer's reply 2.0; the workload's arrival delay 2.0; the receipt 1.5 |
| simulated-0003 | a | machine 6 | 4.36 | 3.07 | 139.39 | training 109.7; paced by its own uplink 18.6; the workload's arrival delay 2.6; a straggler's pause 2.5 |
| simulated-0109 | b | machine 86 | 4.88 | 53.51 | late | training 125.9; weights hashed, payload written 0.4; the opening 0.1; the site's state 0.0 |
| simulated-0244 | b | machine 86 | 4.90 | 74.50 | late | training 126.3; weights hashed, payload written 0.1; the opening 0.1; the site's state 0.0 |
| simulated-0273 | a | machine 6 | 4.35 | 3.00 | late | training 110.1; paced by its own uplink 11.3; the workload's arrival delay 4.1; the commitment's reply 0.4 |
| simulated-0379 | b | machine 86 | 4.88 | 27.71 | late | training 126.3; weights hashed, payload written 0.1; the opening 0.0; the site's state 0.0 |

### The nodes, s after the last answer or the close

| Node | Span | Of | Start | End |
|---|---|---|---|---|
| node 3 | evaluation | simulated-0003 | -0.07 | -0.03 |
| node 4 | evaluation | simulated-0003 | 0.06 | 0.09 |
| node 3 | record_verdict | simulated-0003 | 0.21 | 0.48 |
| node 3 | result |  | 0.47 | 0.89 |
| node 3 | stage | reduction_s | 0.47 | 0.75 |
| node 2 | stage | agreement_s | 0.47 | 0.92 |
| node 2 | end_round |  | 0.47 | 1.20 |
| node 2 | result |  | 0.48 | 0.90 |
| node 3 | stage | exchange_s | 0.48 | 0.71 |
| node 2 | stage | reduction_s | 0.48 | 0.77 |
| node 2 | stage | exchange_s | 0.49 | 0.61 |
| node 4 | result |  | 0.60 | 0.79 |
| node 4 | stage | reduction_s | 0.60 | 0.65 |
| node 2 | stage | encoding_s | 0.61 | 0.64 |
| node 4 | stage | encoding_s | 0.61 | 0.65 |
| node 4 | stage | validation_s | 0.66 | 0.75 |
| node 3 | stage | encoding_s | 0.71 | 0.74 |
| node 4 | stage | report_s | 0.76 | 0.79 |
| node 3 | stage | validation_s | 0.77 | 0.86 |
| node 2 | stage | storage_s | 0.78 | 0.80 |
| node 2 | stage | validation_s | 0.78 | 0.86 |
| node 2 | stage | report_s | 0.87 | 0.90 |
| node 3 | stage | report_s | 0.87 | 0.89 |
| node 2 | stage | commit_s | 0.92 | 1.20 |
| node 2 | swap_log_state | 2 | 0.92 | 1.20 |
| node 3 | swap_log_state | 3 | 2.32 | 3.14 |
| node 2 | swap_log_state | 3 | 2.37 | 3.72 |
| node 4 | swap_log_state | 3 | 2.65 | 4.50 |

### A node begins to send the update, s after the same

| Node | Sites | First | 50% | 90% |
|---|---|---|---|---|
| node 0 | 1 | 114.96 | 114.96 | 114.96 |
| node 2 | 142 | 1.46 | 1.65 | 1.88 |
| node 3 | 125 | 1.46 | 1.62 | 1.90 |
| node 4 | 133 | 1.36 | 1.47 | 1.62 |

### The sites, s after the same

| Phase | Count | First | 50% | 90% | 95% | Last |
|---|---|---|---|---|---|---|
| Download begun | 400 | 1.32 | 1.46 | 1.52 | 1.53 | 12.61 |
| Download ended | 400 | 1.58 | 3.61 | 4.93 | 5.33 | 12.83 |
| Outcome received | 400 | 3.16 | 3.29 | 3.41 | 3.63 | 12.75 |
| Revision held | 400 | 3.16 | 3.62 | 4.93 | 5.34 | 12.83 |
| Acknowledgement at a node | 401 | 1.35 | 1.59 | 1.84 | 1.91 | 2.22 |
| Acknowledgement in etcd | 401 | 1.81 | 2.65 | 3.28 | 3.28 | 3.29 |

### From the same until a site holds the revision, mean s

| Sites | Regions | Median Mbit/s | Before the download | Applying | Own downlink | Network and node | Finality |
|---|---|---|---|---|---|---|---|
| Region a | {'a': 134} | 105 | 1.51 | 0.05 | 0.25 | 2.85 | 0.02 |
| Region b | {'b': 133} | 91 | 1.55 | 0.05 | 0.52 | 0.97 | 0.37 |
| Region c | {'c': 133} | 107 | 1.37 | 0.05 | 0.24 | 1.73 | 0.21 |
| 90th to 95th percentile | {'a': 20} | 58 | 1.51 | 0.05 | 0.24 | 3.28 | 0.01 |
| Last 5% | {'a': 13, 'b': 6, 'c': 1} | 18 | 2.05 | 0.05 | 1.90 | 2.70 | 0.00 |

### The nodes' cores from the first download until 95% hold the revision (4.0 s)

| Node | api_worker | core_worker | etcd | maintenance_worker | Other | Stolen | Idle | Peak busy | In, Mbit/s: mean, peak | Out | Disk busy, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| node 0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.81 | 3.23 | 3.95 | 1.02 | 1, 2 | 0, 1 | 0%, 0 |
| node 1 | 0.00 | 0.00 | 0.00 | 0.00 | 0.70 | 2.17 | 5.23 | 0.82 | 1, 2 | 0, 0 | 0%, 0 |
| node 2 | 1.35 | 0.07 | 0.10 | 0.05 | 1.23 | 0.39 | 4.84 | 3.36 | 5, 6 | 1913, 2996 | 2%, 0 |
| node 3 | 1.34 | 0.07 | 0.12 | 0.04 | 1.11 | 1.30 | 4.04 | 3.22 | 5, 6 | 1678, 2749 | 3%, 0 |
| node 4 | 1.19 | 0.07 | 0.08 | 0.02 | 1.11 | 0.58 | 4.98 | 3.06 | 4, 6 | 1648, 2835 | 1%, 0 |

Round trips between nodes in ms, median and highest: 0-1: 18, 42; 0-2: 129, 187; 0-3: 127, 187; 0-4: 191, 245; 1-2: 122, 143; 1-3: 122, 146; 1-4: 166, 215; 2-3: 6, 112; 2-4: 252, 354; 3-4: 299, 368
