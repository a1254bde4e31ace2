# Each replica of a `DMPCollection` published the same tables

**How it showed.** On two ranks, each a replica, both published all 200 rows of a copied table. Nothing orders two writers, so a slow replica's rows could land over newer ones. No run showed that.
A sharded table was refused, with advice that nobody could follow: to do without `output_dtensor`.

**Found by** a review of the adapter.

**Cause.** Rank 0 publishes what all ranks hold, and there every replica has a rank 0.

**Fix.** `attach` refuses a model with replicas.

**Test.** `test_a_model_with_replicas_of_its_shards_is_refused`. TorchRec wants a GPU for such a model, so it runs with assertions off.

**Cost.** Its towers cannot be given to `freshet.torchrec.attach` either. Give them to `freshet.torch.attach`, on one rank.

**Tried against the fix.** A review, with no run. Replicas that a trainer makes by hand, each with a process group of its own, look like one model and are not refused.
A later run on two ranks confirmed that: both published all 200 rows. Attached on one replica alone, the mirror worked.
A rank cannot tell whether another group trains the same model or another, so refusing would stop trainers that are right. As with any two writers of a row, the trainer must choose one.
