# 1840: A restart with an empty vocabulary still replaced or deleted the live rows

**Fixed.** Lost data. A model that tested the adapters found these two holes in [the fix of 1591](1591-empty-vocabulary-deletes-the-model.md).

**How it showed.** An embedding that starts with its padding row restarted with no checkpoint. With `extra_rows="keep"` it grew over 499 trained rows. With the default it was told to attach with `"delete"`, did so in the same process, and deleted them.

**Cause.** Weights that change nothing need no proof, and are given the run's name. The rows beyond them were refused only after that, and growth was never checked.

**Fix.** A model with no proof is refused for such rows before it gets the name. If it keeps them, its mirror raises when it grows over the first. Refusing `"keep"` at once would stop a trainer that shares a table with another writer.

**A second fix.** A model that had kept rows still got the run's name, and its checkpoints got proofs. So a later attach could delete those rows, or grow over them. Its proofs are now [recorded with a limit](../../python/src/freshet/proofs.py), which allows no delete. If the kept rows began at the table's end, they also hold only for its size. Its name is one of those proofs, so a rescue does not bring that back.

**A third fix.** After a gap, a later mirror could grow over the kept rows. Forbidding all growth would stop a vocabulary that shares its table, when it resumes from an older checkpoint and grows over its own rows. Allowing growth only up to the next gap would stop one that was killed while it published new rows.
So the id of the first kept row is recorded like a proof. A later mirror asks the origin about the first 1,024 ids that follow a gap, and may grow up to the one that it confirms. That id is not found if its row has since been deleted.

**Test.** Both cases of `test_an_empty_vocabulary_gets_no_right_to_the_rows_beyond_it` failed without the fix.

The six cases of `test_keeping_rows_gives_no_right_to_delete_them` failed without the second fix, as did two of `test_keeping_rows_gives_no_right_to_grow_over_them`. Its two with a gap were expected failures until the third.
