# `Submit` stayed blocked with nothing waiting

- **Found by** a model that read the Go client, and then by another that took the quorum from two groups and gave it back to one.
- **How it showed.** The rows for the first group had used the publisher's 64 MiB. Once they were acknowledged, a `Submit` for the second was still blocked after 30 s, with 32 KiB waiting.
- **Cause.** It waited for a change in its own lane, and the room had been freed by another. Python had the same mistake.
- **Fix.** In Go the [allowance](../../client/allowance.go) wakes those who wait for it. In Python a blocked push looks again every 50 ms, since one lane cannot take another's lock under its own.
- **Tests.** `TestABlockedPushGoesOnOnceAnotherLaneHasFreedTheAllowance` and `test_a_blocked_push_goes_on_once_another_lane_has_freed_the_room`. Each failed without its fix.
