# A fixed seed passed for a checkpoint after a rollback into its run

**Fixed.** Found by a model that tested the fix of [720](720-random-weights-pass-for-a-checkpoint.md) on the real programs. It also found the same after an import, a foreign checkpoint or a growth, and beside a frozen table: [760](760-wrong-weights-replace-the-model.md) has the rule for those.

- **How it showed.** One run was replaced by another, and the operator rolled back into the first. Its trainer restarted with its seed and no checkpoint, and replaced the restored model.
- **Cause.** The origin still had the hash of the second run's first weights. The seed's resembled the rows and had another hash, so they passed for trained ones.
- **Fix.** Group 0 notes when a table's hashes last changed. Before its first row, a rollback discards those from after its restore point.
- **Rejected.** Discarding them at every rollback is simpler. But a trainer that loads by `copy_` would then be refused after an ordinary one.
- **Test.** `test_a_fixed_seed_is_refused_after_a_rollback_into_its_run`, which failed first.
