"""What format version 4 changes in the weights of a sealed round and in the check of its result."""
