"""What a node reports about itself, its links and the pool's fault tolerance."""
