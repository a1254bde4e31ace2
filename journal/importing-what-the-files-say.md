# An import does what its files say, or publishes nothing

## The problem

Three imports ended with status 0, and hosts then served wrong rows.

- A sharded checkpoint lacked one of its two files. Half a tower and one of two tables were replaced.
- A hash table had its keys in `items-keys`. The first error suggested `--table`, which dropped the keys and numbered the rows from 0.
- TorchRec's int8 rows of 24 weights are 32 bytes wide, as Freshet's are, with the scale at the other end.

The cause was one: the import read each file alone, and each tensor alone, by name and shape.

## What the libraries really write

`internal/tool/snapshot/testdata/write_checkpoints.py` has each library save a small model, and the tests import those files. We had not expected these:

- transformers 5.27 leaves an old index beside a new `model.safetensors`, and an old `model.safetensors` beside new shards. Neither "trust the index" nor its own
  "trust the single file" is right, so such a folder is refused.
- huggingface_hub notes tied names in the index, safetensors in the file, and transformers nowhere.
- torch.distributed.checkpoint records each shard's offset, but neither the whole shape nor the number of ranks.
- Without `save_distributed=True`, all its ranks write the same file. Only the index's `total_size` shows it: 288 bytes against 96.
- If a rank has two shards of one tensor, it saves only the last. That shows as a gap.
- Its consolidation fails on any integer tensor in 2.14, BatchNorm's counter included.
- TorchRec saves fp16 and int4 tables as U8 too. At 8 weights both are as wide as Freshet's int8 row.
- The sorted ids of managed collisions are not in the order of the rows. The obvious `--rename` to `TABLE.ids` would serve every id a wrong row.

## Decisions

**Ranks' files.** We first meant to refuse them all, and tell users to consolidate. That fails for any model with a BatchNorm, as above. Joining whatever is there passes
a checkpoint without its last rank as a smaller model. So the import joins them, and the operator states `--ranks`. It costs one flag.

**Ids under another name.** Four options:

| option | why not, or its cost |
|---|---|
| take a tensor that looks like ids as the ids | wrong for managed collisions, and for a map from ids to rows |
| refuse whenever any integer tensor is left out | refuses every `--table` import of a model with a counter or a permutation |
| a list of known names | the next library has another |
| **refuse by shape, by a shared name or by a word, and let `--rename` or `--ignore` settle it** | some needless refusals, one flag each |

Integers that count from 0 pass, or a saved `position_ids` would stop the import of a transformer.
What still gets through is a map with an unrelated name, no word such as "id" or "key", and another length than the table.

**Tied tables.** A table that `save_model` kept only under another name was passed over in silence. The first fix gave it the other tensor's rows. But a slice of a larger
matrix is noted in the same way, and would have got the wrong ones. So the operator confirms the tie. A tower needs no such word, since its layout has the shapes.

**U8 rows.** Always demanding `--int8-layout` is simplest, but breaks the documented import of FBGEMM's rows. Detecting TorchRec's and converting them is a guess that can
be wrong: int4 and int8 have the same width at 8 weights. So the bytes can only refuse. Rows pass as FBGEMM's if no other known layout fits, and the flag decides the rest.

**Managed collisions** are refused, with a recipe. Converting them in Go is easy, but an unseen id gets the last slot in the trainer and zeros in a ranker, which the user must know.

**Cost.** A dry run of a million rows of 128 fp16 weights, with ids, took 1.8 to 2.4 CPU seconds before and 1.9 to 2.4 after: four alternating runs on two busy cores.

**Edited JSON.** Of 21 respellings of an index, 15 give the same result, and of 49 of a manifest, 34. The rest are invalid JSON or changed values, and are refused by the file's name. None is misread.

**Not tried with the real library:** bitsandbytes, GPTQ, TorchRec's pruning and its key-value tables. The tests have hand-made tensors for some of their names.

## Towers with no layout

`load_dense` takes only sealed weights, and `a173961` sealed none. Its towers were refused, and so was a mirror with other weights, lest a new layout vouch for the old ones.
That second refusal protected only rankers that check no seals. It is deleted, in Go and in Python, so a trainer that starts again is the migration.

Loading unsealed weights whose number fits would need no step at all, but is the wrong answer that seals were made to stop. So a person says whose weights they are:
`migrate_dense` for a cluster, `--layout` for an export. We assumed that the old order of tensors was today's. The old mirror in fact put a shared layer under its first name,
and the old import under its least, with the same size. `migrate_dense` therefore asks which wrote a tower with ties, and rearranges it.

Both were also run once on the folders of a real `a173961` cluster, upgraded in place. The tests use exports that `5d53c00` and `a173961` wrote.

## Tests that were replaced

| test | change | why |
|---|---|---|
| `test_a_new_layout_vouches_for_no_other_weights_that_the_table_has` | expects the new tower to load, and a host's old weights not to | it expected the refusal that is deleted |
| `test_ones_and_zeros_do_not_pass_for_a_rounding_of_other_weights` | lost its last assertion | the same refusal; it still checks that nothing is sealed |
| `test_a_rollback_warns_of_a_tower_that_rankers_will_refuse` | now `test_a_rollback_to_a_tower_that_rankers_would_refuse_publishes_nothing` | the warning is a refusal; `test_a_rollback_tags_its_weights_again` has the sealed case |
| `test_a_rollback_tags_no_weights_that_had_no_tag` | passes `--layout laundered=none` | without it the import is refused |
| `test_a_rollback_to_an_earlier_freshets_export_tags_its_tower` | passes `--layout`, and is no longer expected to fail | the export alone cannot say |
