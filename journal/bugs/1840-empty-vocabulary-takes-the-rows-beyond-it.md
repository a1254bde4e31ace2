# 1840: A restart with an empty vocabulary still replaced or deleted the live rows

**Fixed.** Lost data. A model that tested the adapters found these two holes in [the fix of 1591](1591-empty-vocabulary-deletes-the-model.md).

**How it showed.** An embedding that starts with its padding row restarted with no checkpoint. With `extra_rows="keep"` it grew over 499 trained rows. With the default it was told to attach with `"delete"`, did so in the same process, and deleted them.

**Cause.** Weights that change nothing need no proof, and are given the run's name. The rows beyond them were refused only after that, and growth was never checked.

**Fix.** A model with no proof is refused for such rows before it gets the name. If it keeps them, its mirror raises when it grows over the first. Refusing `"keep"` at once would stop a trainer that shares a table with another writer.

**Left.** A model that has kept rows has the run's name, so a later attach of it with `"delete"` deletes them.

**Test.** Both cases of `test_an_empty_vocabulary_gets_no_right_to_the_rows_beyond_it` failed without the fix.
