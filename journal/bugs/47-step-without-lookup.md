# A TorchRec step without a lookup crashed the trainer

**How it showed.** `with mirror.step():` round a skipped batch raised `torch.cat(): expected a non-empty list of Tensors`.

**Cause.** The tracker's `get_unique_ids` fails on a table that had lookups once and has none now. The error also came
before the step had ended, so the mirror's thread stayed held back.

**Fix.** The mirror reads the tracker's store table by table, and ends the step whatever happens. Two mirrors of one model
are one consumer of its tracker, so whichever reads the lookups marks the rows of both.

**Tests.** `test_trained_rows_are_published_or_the_model_is_refused`, case `skipped_batch`, and
`test_two_mirrors_of_one_model_both_hear_of_its_lookups`.

**Cost.** It uses more of the tracker's insides, which have been tested only with TorchRec 1.9.

**Found by** the review that made the list of known bugs.
