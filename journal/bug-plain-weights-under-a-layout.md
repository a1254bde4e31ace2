# `load_dense` can take an earlier release's import for another layout

**Open.** `test_load_dense_takes_no_earlier_releases_import_for_the_listed_layout` and `test_a_new_layout_vouches_for_no_older_weights_that_a_host_has` show it.

**Found by.** A tester of [the fix for weights that have no layout](bug-layout-over-unknown-weights.md), which leaves it.

**How it shows.** `load_dense` succeeds, and puts the weights of an 8 by 4 matrix into one of 4 by 8.

- The table lists one layout, and an earlier release then imports another with as many weights.
- Weights with no layout are replaced by as many of another shape, and those are given a layout at once. On a slow link the list reaches a host that still has the first weights.

**Cause.** An entry of the list speaks for all weights of its size, whatever their version. An earlier release does not read the list, and a new entry is checked only against the origin's row.

**Until then.** Upgrade the `freshet` command with the rankers, and let hosts catch up before weights are given their first layout. Or give each layout a table of its own.
