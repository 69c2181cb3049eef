# A damaged held-out file let a site train on a held-out episode

`fourth clients 5`. **Found by:** a model testing the clients.

**How it showed.** After two sectors of `.coframe-held-out.safetensors` were zeroed and new recordings arrived, the site trained on a held-out episode, and named no file.

**Cause.** safetensors checks only its header. An episode whose keys were lost counted as new, and got a new side.

**Fix.** Each write adds the tensor `checksum`: BLAKE3 of the other tensors' names, types, shapes and bytes. A mismatch is handled like an unreadable file: the site trains no more, and `site status` names the file.

Earlier releases stored no checksum, so its absence cannot be an error. Such a file may have only the tensor names that were in use before. Damage to the name `checksum` gives an unknown name, and the loss of its header entry leaves bytes that safetensors refuses. Earlier releases also stored each side's keys once, so a side with two keys of 0 is refused.

**Test.** `tests/logs/test_held_out_file.py`.

**Cost and limit.** One hash for each read and write. Until a file of an earlier release is next written, damage to it is found only if it zeroes keys of a side or breaks the header.

The tester's script needs a receipt, so it now exits 2. A copy that also accepts a refusal that names the file exits 0, and a second reader found it as strict. It is not in the repository, since its harness is not.
