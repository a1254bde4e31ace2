# 1961: An ordinary table of sines from another device is refused

**Fixed for up to 24 MiB.** An outage, with a clear error. A model that tested the adapters found it. It came with `7443e26c`.

**How it showed.** A ranker had a table of 5,000 positions that differed from its trainer's by one last bit. `c18d1f92` served it at widths 128, 512 and 768. Then only the first was served. The same code on a CPU without AVX gave a table that was accepted. No GPU was tried. An expanded buffer that differed so raised `RuntimeError`, since it cannot be written.

**Cause.** The mirror sent only 4 MiB of values, and the rest must be equal. So [1720](1720-long-table-of-sines-refused.md) has moved from long tables to large ones.

**Fix.** An expanded buffer is given memory of its own first. In an `fp32` table, a weight now carries three bytes and not one, and the row may have 32 MiB. That is 24 MiB of values, or 5,000 positions of width 1,024 and more. A lossy table holds 16 MiB.
Packed weights are below zero, so rows with one byte to a weight are read as before.

| option | why not |
|---|---|
| A higher limit alone | A layer crosses links uncompressed, and 10 MB would take 40. |
| The largest row that a table takes, 64 MiB | The row goes ahead of a first tower, also for constants that both sides read from one file. |
| A tolerance for what is not sent | It brings back [1249](1249-small-or-lasting-changes.md)'s wrong answer. |

**Cost.** A buffer of 4 to 24 MiB now crosses each link once. A smaller one takes a third of the room that it did.

**Tests.** `test_an_expanded_buffer_is_given_the_trainers_values` failed without its fix. `test_a_wide_table_of_sines_from_another_device_is_served` was the expected failure, and now passes at width 768. `test_values_that_were_published_as_one_byte_to_a_weight_are_read` guards the earlier rows.
`test_a_table_of_sines_that_is_too_large_to_send_is_served` is expected to fail. It lowers the limit, as `test_a_buffer_that_is_too_large_to_send_must_be_equal` now does.
