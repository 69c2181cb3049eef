# Invitation files collided, or could not be named

**IDs:** scale 5, logs 14. **Found by:** a model testing old and large pools, and another testing files as users save them.

**How it showed.** Two of 8,192 names got one file, and a site joined under the other's name. Under an ASCII locale, a name with `ü` gave a traceback.

**Cause.** The file name kept 32 bits of the name's hash, and every letter.

**Fix.** It keeps 64 bits and only letters that the file system can encode, and a repeated file name is refused.

**Test.** `tests/administration/test_invitation_files.py`

**Cost.** File names are 8 characters longer.
