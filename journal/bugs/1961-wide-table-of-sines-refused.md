# 1961: An ordinary table of sines from another device is refused

**Open.** An outage, with a clear error. A model that tested the adapters found it. It came with `7443e26c`.

**How it showed.** A ranker had a table of 5,000 positions that differed from its trainer's by one last bit. `c18d1f92` served it at widths 128, 512 and 768. Now only the first is served. The same code on a CPU without AVX gave a table that was accepted. No GPU was tried. An expanded buffer that differed so raised `RuntimeError`, since it cannot be written.

**Cause.** The mirror sends only 4 MiB of values, and the rest must be equal. So [1720](1720-long-table-of-sines-refused.md) has moved from long tables to large ones.

**Fix.** An expanded buffer is given memory of its own first. Nothing was changed for large ones. Sending 10 MB would take a row of 40 MB in the tower's partition, and a tolerance would bring back [1249](1249-small-or-lasting-changes.md)'s wrong answer.

**Tests.** `test_an_expanded_buffer_is_given_the_trainers_values` failed without the fix. `test_a_wide_table_of_sines_from_another_device_is_served` is expected to fail.
