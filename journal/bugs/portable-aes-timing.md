# The portable AES depended on secret seeds in its cache accesses

- **ID:** model 16. Found by a model that reviewed the audit.
- **How it showed:** by reading. Without AES instructions, as on ARM, a site expanded its secret seeds with lookup tables. Another process on the
  machine could observe the cache. A trace of the addresses differs between seeds; we did not recover a seed from one.
- **Cause:** table lookups indexed by the cipher's state.
- **Fix:** `audit/native/aes_bitsliced.h` encrypts eight blocks at once with AND, XOR and fixed shifts. Its S-box inverts in a tower field over GF(16).
  The tables are gone, and the output has the same bits.
- **Test:** `tests/audit/test_constant_time.py` compiles the kernel with hooks on each memory access and basic block, and requires one trace for eight sets of seeds.
  It fails with the tables. `tests/audit/test_native.py` compares the portable kernel with OpenSSL's AES.
- **Cost:** 61 ns a block in place of 44, in one run on a loaded x86-64 machine, and 0.4 µs more for each key schedule. No ARM processor was measured.
