# A Python lookup failed though the reader had since heard of a host that could answer

**Found by.** The author of the fix for [expired rows](expired-rows-not-asked-again.md), when `test_no_lookup_fails_while_a_copy_of_each_shard_is_left` failed once on overloaded cores.

**How it showed.** A lookup waited for two paused hosts until gRPC gave up connecting, and then lacked one shard's rows. It had not asked that shard's other copy.

**Cause.** Inferred from the errors, and not seen: that copy had just restarted, and no relay listed it when the reader was made. A lookup kept the routes with which it began.

**Fix.** A lookup that still lacks rows, and has time left, asks once more if the reader has learned of new hosts.

**Test.** `test_a_lookup_uses_hosts_that_became_known_while_it_waited`.

**Cost.** None measured. A lookup that waits until its deadline still fails, as does the Go client's, and the next one has the new routes.
