# A mirror or an import can succeed and leave a tower without a seal

**Open.** `test_a_mirror_seals_the_tower_that_the_cluster_already_has` and `test_a_salvaged_tower_is_sealed_in_a_cluster_with_other_partitions` show it.

**Found by.** A tester of [seals](bug-plain-weights-under-a-layout.md), which brought it. They stay, since they replace a wrong load with a refusal.

**How it shows.** `load_dense` refuses the tower until it is next mirrored or imported. A ranker keeps the one that it had, or cannot start.

- A mirror with `initial=False` does not seal an earlier release's tower for as long as that does not change.
- A salvage is imported into a cluster with another number of `partitions`. The seals keep their old id, which depends on that number.
- An earlier release's export is imported, as for a rollback. Rankers keep the tower that was to be rolled back.
  The import still ends with status 0, but now warns of each such table: `test_a_rollback_warns_of_a_tower_that_rankers_will_refuse`.

**What is left to try.** Such a mirror could seal the origin's weights if they are its module's, and an import could move a salvage's seals to their new id. None of this has been built.

**Until then.** Attach the module once with `initial=True`, or import its own file.
