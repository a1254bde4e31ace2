# `release create` accepted a release that would pass `origin.capacity`

**Symptom.** The command compared a new release with the nodes' memory only. An import that fitted in memory but not in the capacity then filled the origin, which refused the live trainer's new ids too until the release was aborted.

**Fix.** The command also adds the release's expected values to what the origin holds, and refuses if the sum passes the capacity. `--force` overrides both checks. What the origin holds is estimated from group 0, whose leader answers the call, because ids are hashed to groups.

**What it does not cover.** The check is an estimate made once. A release with more rows than the live one, or two releases that are created before either is filled, can still reach the capacity. Status warns at 90% of it.

**Test.** `TestAReleaseThatWouldPassTheCapacityIsRefused`, which failed before the fix.
