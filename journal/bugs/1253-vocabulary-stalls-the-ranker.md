# 1253: A large vocabulary in the model stalls a `Ranker`

**Open.** It gives no wrong answer. A model that tested ordinary programs found it.

**How it shows.** A model keeps a dict of two million names in `self`. Calls wait for most of each minute.

**Cause.** Each refresh copies the model twice, so that nothing which a call has cached outlives it. The copies run in Python, entry by entry, and calls need the same interpreter.

**No fix was tried.** A vocabulary cannot be shared unasked, since a cache of scores by name looks the same. Listing it in `fixed` shares it. Copying a dict of plain strings and numbers in one call would shorten the stall.

**Test.** `test_a_refresh_does_not_copy_a_vocabulary_entry_by_entry` is expected to fail.
