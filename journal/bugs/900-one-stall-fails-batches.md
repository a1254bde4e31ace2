# One stall failed batches that had half of their time left

**Fixed** before any release. Found by a model that tested the publishers' queues.

- **How it showed.** The origin's answers stopped for 7 s, and 50 batches had 14 s each. When the answers came, 17 batches failed at once with `DeadlineExceeded`, though the origin was idle. Python's lanes had the same rule.
- **Cause.** A lane passes over a batch that has less time left than a round trip will take. It expected that of the last answer, and after a stall all answers in flight are slow.
- **Fix.** A round trip is expected to take at most four times the one before its part was sent. So slowness counts only once it has outlasted a flight.
- **Rejected.** The lesser of the last two expectations. Each is scaled up to a full window, so on a quiet path of 60 ms the earlier one is already 2 s.
- **Tests.** `TestOneStallFailsNoBatchThatHasTimeLeft`, and its twin in Python. `TestCallersThatTimeOutLeaveTheOthersHalfOfThePath` still lets 102 to 104 through.
