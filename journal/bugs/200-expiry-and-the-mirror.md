# A flush succeeds while rows have expired, and a new mirror brings them back

**Fixed.** Found by a model that tested the limits which the manual admitted. Rows that were only read were served as zeros after a good flush. A dead rank's rows expire in the same way.

**Cause.** A mirror does not hear of expiry, and cannot tell an expired row from one that was never published.

**Fix.** One rule: `attach`, `flush` and `close` make the origin equal to the model. In a table that has had a `ttl`, a flush lists the origin's ids and publishes the rows that are gone. A dead rank's successor does the same. Between flushes, rows that nobody publishes expire, as the `ttl` asks.

Zeroing expired rows in the trainer was rejected, since a mirror must not change a model. Having a new mirror skip them needs a lasting record that tells them from an interrupted load.

**Test.** `test_a_flush_and_a_new_mirror_agree_on_expired_rows`.

**Cost.** A listing for each flush and rank. A trainer that flushes often saves nothing by a `ttl`, unless it gives `leave_expired=True`.
