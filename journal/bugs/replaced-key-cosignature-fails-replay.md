# A replaced key's false cosignature failed every live replay

- **ID:** core-h 2. **Found by** a model testing the core.
- **How it showed:** a stolen auditor's key stored a wrong head. After `revoke` and `enroll --reissue`, every member's replay still failed, and so the new key never cosigned.
- **Cause:** a replay checked each stored cosignature before it dropped those of unknown keys. A node also kept the old key's cosignature while its round was the later one.
- **Fix:** a replay drops them first, and the current key's cosignature replaces that of any other key.
- **Test:** `tests/administration/test_delta_access.py`.
- **Cost:** a replaced key's disagreement with the pool shows only with `--auditor-key` or `--cosignature`.
