# A stand-in with other options than the trainer's scores wrongly

**Fixed** for mirrored models. Found by a model that tested the limits which the manual admitted. A ranker averaged what the trainer had summed, with no error.

**Cause.** The cluster had only rows.

**Fix.** A mirror puts a record of its embeddings at the front of each tower's row of tags, with each table's place in its collection. A Ranker compares it at each load. Lookups carry their stand-in's options, so exports are compared too. Outside a Ranker, a lookup is held to the towers that `load_dense` has loaded through its reader.

Comparing a new stand-in with every tower of the release was rejected: an abandoned table's record would refuse sound rankers for good. A row in the embedding's own table would collide with users' ids, expire, and break readers of exports. A new row in the dense table would outlive an import.

A model with no tower has no place for that record. So the same facts travel in each table's receipt too, and every lookup compares them unless a tower's record names the table. The tower's goes first because it arrives together with the weights, and follows a vocabulary that grows.

A reader hears of receipts only every 5 s, and hosts can serve a first publish sooner. Waiting for the relays at each stand-in's first lookup was rejected: it takes 3 s beside a dead relay, for each table. So the first time that a table with no known options returns a row, the stand-in asks a host of that row, which has the receipt.

**What remains.** A checkpoint's files have no options at all, which `docs/guarantees.md` states. A trainer that restarts with other options is [refused](721-restart-with-other-options.md).

**Test.** `test_a_stand_in_with_other_options_than_the_trainers_is_refused`, `test_other_options_are_refused_outside_a_ranker`, `test_a_ranker_that_lists_its_tables_in_another_order_is_refused`, `test_rankers_and_receipts.py`, `test_other_options_are_refused_for_a_model_with_no_tower`.

**Cost.** About a hundred more weights in the row of tags, which earlier versions take for old tags. Outside a Ranker, a second stand-in that reads a table in another way is refused.
