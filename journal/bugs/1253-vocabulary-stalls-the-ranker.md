# 1253: A large vocabulary in the model stalls a `Ranker`

**Fixed in part.** It gives no wrong answer. A model that tested ordinary programs found it.

**How it shows.** A model keeps a dict of two million names in `self`. Calls wait for most of each minute.

**Cause.** Each refresh copies the model twice, so that nothing which a call has cached outlives it. The copies run in Python, entry by entry, and calls need the same interpreter.

**Fix.** A vocabulary cannot be shared unasked, since a cache of scores by name looks the same. But a plain dict, list or set of only strings and numbers is now copied in one call, and no search goes into it.
With two million names, on two busy cores, calls that took over 50 ms then made up 14 s of a minute, and the longest took 0.5 s.

**Left.** That is still much, and listing the vocabulary in `fixed` removes it. Other containers, such as an `OrderedDict`, go entry by entry as before.

**Test.** `test_a_refresh_runs_no_python_for_the_entries_of_a_vocabulary` failed without the fix, and is expected to fail for an `OrderedDict`. It replaces `test_a_refresh_does_not_copy_a_vocabulary_entry_by_entry`, whose names were of a subclass of `str`. Those may have state, and must be copied. The new test counts the searches' work too.
