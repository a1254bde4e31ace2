# 1763: A ranker stays behind for a table that is not new

**Open.** It is a refusal with a warning, and a restart of the ranker ends it. It is the cost that [the second fix of 1586](1586-extra-table-after-an-import.md) had foreseen, and a model that tested that fix reproduced it.

**How it shows.** A release was imported, and plain publishes filled one more table with raw ids. An export of that table was imported into the next release. A ranker that does not read the table stayed with the old release. With `bbf1eae2` it moved.

**Cause.** Nothing records plain publishes, so the old table looks empty.

**Why the fix of 1586 stays.** Without it a ranker scores wrongly in silence. A count of each table's rows would mend both, and was not tried.

**Test.** `test_a_ranker_follows_an_import_of_an_unread_table_that_plain_publishes_had_filled` is expected to fail.
