# A Ranker moves to a release with other sizes or tables

**Fixed.** Found by a model that tested the adapters. After a hash table was retrained at twice the size, 70 of 128 scores were off.

**Cause.** Only the widths of the ranker's own tables were compared.

**Fix.** `fit.py` compares the two releases' sets of tables, and looks up the rows on both sides of `num_embeddings`. That needs no record, so it covers imports and stored releases. The mirror's record (186) is compared too. A stand-in with no `num_embeddings` claims no size, and still moves.

**Test.** `test_a_ranker_and_its_copies_stay_if_the_release_is_of_another_model`.

**Cost.** A few lookups for each move. A ranker with `num_embeddings` also stays if the vocabulary has merely grown, which cannot be told from a larger hash table.
