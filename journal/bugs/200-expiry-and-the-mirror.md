# A flush succeeds while rows have expired, and a new mirror brings them back

**Fixed.** Found by a model that tested the limits which the manual admitted. Rows that were only read were served as zeros after a good flush. A dead rank's rows expire in the same way.

**Cause.** A mirror does not hear of expiry, and cannot tell an expired row from one that was never published.

**Fix.** In a table that has had a `ttl`, a flush lists the origin's ids, and raises if rows of the model are gone. With `expired_rows` the caller has it publish them, or leave them. Publishing by default came first, and [undid other writers' deletes](476-flush-undoes-a-delete.md).

A new mirror still publishes all that the origin lacks, which is its trainer's own weights, and so restores a dead rank's rows. Having it skip expired ones needs a lasting record that tells them from an interrupted load. Zeroing them in the trainer was rejected, since a mirror must not change a model.

**Test.** `test_a_flush_and_a_new_mirror_agree_on_expired_rows`.

**Cost.** A listing for each flush and rank. Trainers whose rows are meant to expire need the option.
