"""The network of a local pool: links between regions, partitions and slow links. It runs in a process of its own."""
