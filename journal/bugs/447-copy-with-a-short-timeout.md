# A copied Ranker's first call outlasted a short timeout

**Fixed.** Found by a model that tested the fixes to the adapters and imports. It raised on a healthy cluster.

**Cause.** A whole load was given one lookup's timeout.

**Fix.** Calls wait for the first load to end. Each of its lookups has the timeout.

**Test.** `test_a_copy_may_take_longer_than_one_lookup_to_load`.

**Cost.** That first call may take several timeouts.
