# 1420: A C or Go ranker followed a release that had an extra table

**Fixed.** A model that tested the clients found it.

**How it showed.** A new release added a feature whose embedding was summed with the item's, so the tower kept its shapes. A PyTorch `Ranker` stayed with the old release. `freshet_refresh` moved, and its scores were off by 14 with no error.

**Cause.** Go had only the second half of Python's comparison of two releases, which looks at the tables' sizes.

**Fix.** It also refuses a release with a table that the previous one lacks and the model does not list.

**What is left.** See [1429](1429-ranker-serves-an-extra-table.md).

**Test.** `TestTowersStayWithTheirReleaseIfTheLiveOneHasATableThatTheModelDoesNotRead` moved before the fix.
