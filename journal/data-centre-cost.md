# The last pass over a delta's cost in one data centre

This continues [the core worker's cost](core-worker-cost.md).

## Each change

| Change | Gain |
|---|---|
| etcd's timers have a slack of 2 ms | etcd: 64, 72, 70 to 52, 58, 57 ms a `small` delta, in two pools of 20 sites that ran at the same time |
