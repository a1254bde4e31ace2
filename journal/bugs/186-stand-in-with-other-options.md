# A stand-in with other options than the trainer's scores wrongly

**Fixed in part.** Found by a model that tested the limits which the manual admitted. A ranker averaged what the trainer had summed, with no error.

**Cause.** The cluster had only rows.

**Fix.** A mirror puts a record of its embeddings at the front of each tower's row of tags, and a Ranker compares it when it is made and before a move. A row in the embedding's own table would collide with users' ids and expire. A new row in the dense table would outlive an import, and refuse sound rankers; in the row of tags, the import's tag voids it. Open: a stand-in outside a Ranker, an exported graph, an imported tower, and the order of a collection's tables.

**Test.** `test_a_stand_in_with_other_options_than_the_trainers_is_refused`; the expected failure `test_other_options_are_refused_outside_a_ranker`.

**Cost.** About a hundred more weights in the row of tags, for each publish of a tower. Earlier versions take them for old tags.
