# 1429: A `Ranker` served a release that had an extra table

**Fixed in part.** A model that tested the clients found it.

**How it showed.** A new release added a feature whose embedding was summed with the item's, so the tower kept its shapes. A ranker of the old build served it, with scores that were off by 14.7, in three cases:

1. The configuration listed an empty table of that name, as the manual advises.
2. The old release had been retired with `--force`.
3. The ranker was started after the switch.

**Cause.** The `Ranker` looked only for tables that the previous release did not list at that moment.

**Fix,** in Go and C too. A ranker remembers the tables of the release that it serves, and also compares which of them a mirror has *trained*, by the towers' records and the receipts. That closes the first two cases.

**The third is open.** The tower's record names `brands`, and the model has no stand-in for it. But the same is true of a ranker that serves only the user's side of a model with two towers, and of one that looks rows up outside its `Ranker` and passes them in. Both are ordinary, and right.
Comparing with an older release does not tell them apart either: the user's side is right to ignore a new feature of items. Refusing would take a new argument that says which tables a ranker leaves out, and would stop those programs until they gave it.

**No record of the trainer's graph closes it.** [A trial](../tries-against-lifetimes-and-the-loader.md) noted which embeddings reach each layer, and refused a call that runs the layer without one of them. Take these two worlds:

1. Release v2 adds `brands` to the tower's input. An old ranker starts by mistake, and must be refused.
2. Release v2 adds `positions` to the tower's input, to take up the bias of the place in which an item was shown. No place is known when items are ranked, so the ranker leaves it out on purpose. It is unchanged, and must be served.

Apart from the table's name, both have the same trainer, graph, weights, history of releases, ranker and calls. So any rule gives both the same result, and the trial refuses the second. A running ranker may stay behind in both, since a restart moves it. A refusal at the start has no such way out, short of a new argument.
`test_a_ranker_may_leave_out_a_feature_that_only_corrects_a_bias_in_training` is the second world.

**A second model tried to refute this, and failed.** It considered a hash of the model's code, the time of the ranker's build, and the names of the model's modules. The ranker is the same program in both worlds, and the trainers differ only in a name, so none of them helps.
What the two worlds lack is the trainer's word on which tables a ranker must read. An optional argument of `attach` could give it and stop no program, but would protect only those who use it.

**Tests.** `test_a_ranker_stays_though_its_release_lists_the_table_too` and `test_a_ranker_does_not_move_to_an_extra_table_once_its_release_is_retired` moved before the fix. `TestATableThatBothReleasesListIsNewIfOnlyTheLaterTowerWasTrainedWithIt` has the rule in Go. `test_a_ranker_of_the_old_build_is_refused_though_it_starts_after_the_switch` is expected to fail.
