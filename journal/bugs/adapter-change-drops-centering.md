# `export_path` lost its centering when the daemon adopted a camera adapter

**ID:** `second clients 7` of 0.5.0. **Found by:** a model testing the clients.

**How it showed.** After a camera was remounted, the export had the new adapter and no centering. Its latents differed by 0.03 from those of `model export`.

**Cause.** A new adapter ends the stored offset, and the daemon exported whatever was stored.

**Fix.** The daemon exports with the previous adapter until the new one has an offset. With no offset at all, as after `site apply`, it first fits one.
My first fix kept the previous file. Two existing tests showed that it then also kept old units, and a rotation of other logs.

**Test.** `tests/site/test_input_transform.py::test_export_path_keeps_its_centering_until_a_new_adapter_has_an_offset`

**Cost.** A new adapter reaches the file up to one round later.
