# 2022: A load into the meta device named weights that it had not filled

**Fixed.** Lost data. A model that tested the adapters found it.

**How it showed.** A restart loaded its checkpoint into an embedding on the `meta` device, and called `to_empty` afterwards. `attach` published the empty rows.

**Cause.** PyTorch copies nothing into such a weight, but the load gave it the run's name.

**Fix.** A weight that is still on `meta` after a load gets no name.

**Test.** `test_a_load_into_the_meta_device_gives_no_name` failed without the fix.
