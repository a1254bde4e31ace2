# A killed trainer's last step landed over a standby's mirror

- **Found by** a model that checked a record of the whole cluster, and read the rule for late writes.
- **How it showed.** A standby had opened its publisher before the kill. Hosts then served 100 of 1,000 rows unlike its model, though two flushes had succeeded.
- **Cause.** A mirror skips the rows that it finds right. A read protected those only from requests that were sent before the last *opening*.
- **Fix.** `NoteComparison`, which a mirror sends before it reads, raises a barrier too. No [ticket](../tickets.md) passes one.
- **Test.** `TestAStalledRequestDoesNotLandAfterAComparisonByAWriterThatWasOpenAlready`. With the mutant `comparison-raises-no-barrier`, the stalled request is published.
