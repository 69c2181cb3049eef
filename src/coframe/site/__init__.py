"""A site: its durable state, its part in a round and its daemon."""
