# 1620: A ranker never left an imported release that had been retired

**Fixed.** A model that tested [the fix of 1586](1586-extra-table-after-an-import.md) found it. That fix had caused it.

**How it showed.** A ranker read a part of an imported model. Before its next refresh, v2 went live with the same tables, and base was retired. From then on every refresh failed with "release base was retired", in Python and in C. So did a pickled `Ranker` that was loaded later. With `4783cbfe` all three moved.

**Cause.** The check for a newly filled table looked rows up in the old release.

**Fix.** It is left out once that release is retired.

**Cost.** In that case a ranker again misses a table that the import had left empty. Refusing would not protect it: it has no release left to serve, and one that is started anew misses the table too.
Noting the empty tables at each first load would close this. It was not built, since it makes a ranker's start wait for tables that it never reads.

**Tests.** `TestTowersLeaveARetiredImportWhoseModelTheyReadInPart` and `test_after_a_retired_import` stayed with base before the fix. The latter's second case failed until [the second fix of 1586](1586-extra-table-after-an-import.md), which removed most of that cost.
