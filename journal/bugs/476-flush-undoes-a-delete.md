# A flush undid another writer's deletes in a table with a ttl

**Fixed.** Found by a model that tested the fix of 200, which caused it. Ten deleted rows came back at `close`.

**Cause.** Every missing row was taken for expired.

**Fix.** A mirror cannot tell the two apart, so by default it raises and publishes neither.

**Test.** `test_a_flush_and_a_new_mirror_agree_on_expired_rows`.
