# A mirror or an import can succeed and leave a tower without a seal

**Closed.** See the outcome, at the end.

**Found by.** A tester of [seals](plain-weights-under-a-layout.md), which brought it. They stay, since they replace a wrong load with a refusal.

**How it shows.** `load_dense` refuses the tower until it is next mirrored or imported. A ranker keeps the one that it had, or cannot start.

## Fixed

- **A mirror with `initial=False`** did not seal an earlier release's tower for as long as that did not change. After its first round it now reads the origin's weights.
  If they are its module's, as it was attached, it describes and seals them. They may have been rounded to any grid. It leaves other weights alone.
- **A salvage** was imported into a cluster with another number of `partitions`, and the seals kept their old id, which depends on that number.
  The import now reads the weights that the origin has afterwards, and adds their seal if the salvage has it. That also covers a rescue which took the weights and not the seals.

**Tests.** `test_a_mirror_tags_the_tower_that_the_cluster_already_has`, `test_a_mirror_tags_a_tower_that_was_rounded_to_an_earlier_grid`, `test_a_mirror_seals_no_other_weights_that_the_cluster_has`, `test_a_salvaged_tower_is_tagged_in_a_cluster_with_other_partitions`.

**Cost.** Such a mirror reads each tower once, so its first flush needs the origin even if nothing has changed. The salvage's seals also stay under their old id, as an unused layer.

## No fix is possible for an earlier release's export

If one is imported, as for a rollback, rankers keep the tower that was to be rolled back. The import ends with status 0, and warns of each such table: `test_a_rollback_warns_of_a_tower_that_rankers_will_refuse`.

Such an export may have a layout beside the weights. But its files are the same whether a mirror of that layout wrote those weights, or an import of another layout with as many.
To seal the first would seal the second, which `test_a_rollback_tags_no_weights_that_had_no_tag` forbids. Only a module can say what they are.

**Until then.** Attach a module that has those weights, or import its own file.

## Outcome

"No fix is possible" was true of sealing unasked, and overlooked that the import can fail. It now publishes nothing if a table that has had a layout would be left
unsealed, and `--layout TABLE=FILE` gives the weights one. `migrate_dense` does the same for weights that a cluster has.
[The decision](../importing-what-the-files-say.md#towers-with-no-layout) has the options. The tests are in `test_old_towers.py`, on exports that the old versions wrote.
