# Tries against restarts and readers

A model that had not written the clients' latest fixes tried them at `102c2244`, with ordinary programs on real processes. Restarts and rankers also ran at `4783cbfe`, with that version's own package and nodes. Each try ran once, unless a count is given. The machine was heavily loaded, so no time here is a measurement.

## Finds

This is how they stood when they were found.

| bug | program | outcome | runs | at `4783cbfe` |
|---|---|---|---|---|
| 2020 | A restart puts the model's own new tensor into a named checkpoint, for a key whose shape differs. | All 500 trained rows became random. | 4 of 4 | refused |
| 2028 | A restart gives `attach` two embeddings the wrong way round. | Each table got the other's rows, since all tables share one run's name. | 2 of 2 | refused |
| 2023 | A table's only mirror dies, and a plain publisher goes on. | The mirror's rows expired. | 3 of 3 | not run |
| 2021 | A restart loads only parameters, and then a copy of its new statistics, as into a moving average. | A `BatchNorm`'s live statistics were reset. | 6 of 6 | the same |
| 2022 | A checkpoint is loaded into an embedding on `meta`, and `to_empty` follows. | The empty weights were published. | 4 of 4 | the same |
| 2027 | Two mirrors are cut from the leader of group 0, and one dies. | Its rows expired under a `ttl` of 20 s. The clock stopped only after that node was found sick. | 2 of 2 | not run |
| 2024 | A restart copies its checkpoint into the `state_dict` of a larger vocabulary. | `attach` refused it. | 3 of 3 | accepted |
| 2025 | A tower fills a non-persistent buffer in a hook of its loads. | A copy of its `Ranker` raised, as did a second `load_dense`. | 2 of 2 | the same |
| 2026 | A model casts a feature inside its batch's dict, and the batch is scored again after a refresh. | The `Ranker` refused it. | 2 of 2 | the same |

Each had a control without its trigger, which passed.

The first remedy thought of for 2020 was to give no name to an alias of the module's own weight. That would refuse a sound program, which copies the old rows into that alias and puts it in the checkpoint.

## What held

| try | outcome |
|---|---|
| The C library, with and without TLS: lookups of up to 400,000 rows, short timeouts and cancels, with the buffers made unreadable once each call had ended. 54 pauses, kills and moves of nodes. | 101,817 calls and 199 million checked rows. None was wrong, no buffer was touched late, and no lookup with a long timeout failed. |
| Python's asynchronous lookups, half of them given up within 4 ms, under 30 of those faults | 2,957 right answers, and no other error. |
| Two overlapping bulk batches beside publishes and deletes, from Go and Python, with 17 pauses and kills of origin nodes | In 41 rounds the origin always had the last batch's row. 249 of Go's 514 small batches had failed, and half of those 514 had a deadline of under 15 ms. |
| Nodes known by name, with a name server that was silent or failed, and origin nodes and relays that moved to new addresses | 859 mirrored steps, and 324 publishes that were read back, with no error. |
| Three `Ranker`s on six threads, one copied and one compiled, through ten switches among four releases whose non-persistent buffers differed a little. A host or relay was killed at each. | All 4,409 scores were those of one release. |
| A mirror killed beside another, in `base`, a release and a second model | The clock stopped in all four tables. |
| 24 starts and restarts with kept rows, growth, a frozen table or 300 tables | Each was accepted. One with no checkpoint was refused. |
| 45 sound ways to load a checkpoint with a `BatchNorm` | 37 were accepted. Four of the rest grow the vocabulary, and three take a step before `attach` with no name. One copies the statistics through `.data`, without their count, after a warm-up pass. |

## Leads

- A dead mirror was also forgotten when its only peer closed its mirror and attached a new one, in the same process.
- `a.data.copy_(b)`, with a parameter as `b`, makes autograd record a node. So such an overwrite is accepted with no training step.
- A mirror seems to publish its tables one after another. With 300 small tables, an `attach`, four steps and a `close` took 20 to 50 s, in both versions.
- A second `load_dense` refuses a non-persistent buffer that was `None` in the trainer, and that a call has filled.
- Not tried: TorchRec's ranks with kept rows or a `ttl`, and the C library's towers.
