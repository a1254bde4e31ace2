# A few lookups with short deadlines made an idle host seem overloaded

**Fixed** before any release, for as long as such lookups are a minority. Found by a model that tested the readers' limits.

- **How it showed.** An idle stand-in for a host took 100 ms for each call. One lookup in eleven had 50 ms, and the rest 5 s. Of 1,000 patient lookups, 337 failed as `overloaded`.
- **Cause.** Each timeout halved the Go reader's limit on calls to that host, and an answer raises it by a tenth. If a share *p* of the calls can never make it, the limit settles near 0.2 / *p*.
- **Fix.** A reader follows the median of its lookups' timeouts. One that had under half of that says nothing of its host. A host's own refusals still count. Python's lookups all have one timeout.
- **Rejected.** Comparing with the slowest recent answer, or with the mean timeout. One patient fetch of a tower would then switch the limit off for all other lookups.
- **What is left.** If most of a reader's lookups have less time than an idle host needs, they still limit the rest.
- **Test.** `TestAFewHastyLookupsHoldBackNoOthers`.
