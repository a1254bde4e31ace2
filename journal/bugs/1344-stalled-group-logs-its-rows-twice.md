# A stalled group logged its rows twice

- **Found by** a model that read the lanes, and then by another that stalled two followers' disks for 15 s.
- **How it showed.** The followers logged 1.58 and 1.59 times the rows that were published. So a group that was behind already was given more to do.
- **Cause.** A lane sends its parts again after 10 s of silence. Only the ledger knew a repeat, after it had been replicated.
- **Fix.** A repeat [waits for the outcome](../../internal/node/intake/repeats.go) of a copy that is in the log, and holds no rows meanwhile. The same stall now logs 1.04 times the rows.
- **Tests.** `TestARepeatSharesTheOutcomeOfTheCopyInTheLog` failed with the joining switched off. `TestOnlyTheSameRowsUnderTheSameStampWaitForACopyThatIsInTheLog` holds the limits below.

A first trial named a request by the client's checksum, and joined any copy that had been taken. Neither was kept.

- A client need not send a checksum. So the name has the fingerprint by which the ledger knows repeats.
- A copy that is still in the queue can expire, and a stream of `PublishToGroup` must stop at its first refusal. So only a copy in the log is joined.
- A claim publishes nothing, so it is never joined. [Tickets](../tickets.md) are as they were.
- Only a success is shared. After a failure the repeat gets `UNAVAILABLE`, and its next copy is judged by itself.

It costs each request one entry in a map of its group.
