# A flush succeeds while rows have expired, and a new mirror brings them back

**Open.** Found by a model that tested the limits which the manual admitted. Rows that were only read were served as zeros after a good flush. A dead rank's rows expire in the same way.

**Cause.** A mirror does not hear of expiry, and cannot tell an expired row from one that was never published.

**Fix.** None was tried.

**Test.** The expected failure `test_a_flush_and_a_new_mirror_agree_on_expired_rows`.
