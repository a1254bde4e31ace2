# 1843: Three sound restarts from a checkpoint were refused

**Fixed in part.** They are refusals. A model that tested the adapters found them.

| case | cause | now |
|---|---|---|
| The tower alone was copied once, and a later checkpoint had a frozen table. | The digest of the whole model joined that table to the tower of the save before. | Fixed. Digests that were taken since the last update count for the next join too. |
| Such a checkpoint is trained before `attach`. | A table that has not changed gets no name, since it may be untrained. | Open, and not tried. |
| A model loads its own checkpoint, and is trained before `attach`. | Any checkpoint can be read into a model's own `state_dict`, so that name proves nothing. | Open, and not tried. |

**Tests.** `test_a_copy_of_the_tower_alone_does_not_spoil_the_proof_of_a_frozen_table` failed without the fix. `test_a_named_checkpoint_may_always_be_trained_before_attach` is expected to fail.
