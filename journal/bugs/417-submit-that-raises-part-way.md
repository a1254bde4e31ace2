# A Python submit that raised part way landed over later rows

**Fixed.** Found by a model that tested the clients: a batch that changed after `round` overwrote 5,334 of 6,000 later rows.

**Cause.** Its first parts were queued before the last were checked, and went on being retried.

**Fix.** That of [231](231-interrupted-publish.md).

**Cost.** Nothing more.

**Test.** `test_a_submit_that_raises_part_way_is_not_retried`.
