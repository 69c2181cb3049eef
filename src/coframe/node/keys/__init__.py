"""The keys with which a node signs and decrypts for the pool."""
