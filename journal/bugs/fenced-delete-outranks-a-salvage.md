# A fenced trainer's last delete kept an older salvage's rows out, unasked

**How it showed.** 100 rows were added after a backup. A lone leader logged a delete of 50, which nobody acknowledged, and the origin was lost. It was restored, and the trainer was fenced.
`redelete` of that leader's salvage counted nothing. An import of a host's salvage then added 50 rows, counted the other 50 as `NEWER AT THE ORIGIN`, and succeeded. `--doubtful take` did not bring them back.
Had the two been given in the other order, `redelete` would have [asked](fenced-tail-after-an-override.md).

**Found by** a tester of the fixes for rescues, by reading, and shown by another on real processes.

**Cause.** The origin lacked those rows, so it took the tombstones for [changes back](older-salvage-revives-a-row.md), published them, and remembered their versions. It asked whether a change may be a fenced writer's only if the change would alter a row.

**Fix.** Such a change is still published, which alters nothing, but its version is not remembered (`ledger.UnknownSource`). So another copy's state of the row is in doubt, and the operator chooses.
Leaving the tombstone out would have been wrong the other way: the delete may have been acknowledged, and the older salvage would have undone it unasked.
The tombstones of a log without its checkpoint were tried too, and already put the rows in doubt.

**Test.** `TestAFencedTrainersLastDeleteDoesNotKeepAnOlderSalvagesRowsOutUnasked`. With no fence, the delete stands, as before.

**Cost.** The operator is asked about those rows even if the delete had been acknowledged. No format has changed.

**Tried against it** by another tester, on real processes, with no find: a last publish that deleted 50 rows and changed 50 back to the backup's values, with an override after the fence and without.
The older import asked about all 100, and `--doubtful take` brought them back. So it did when the leader's folder was merged automatically after an override, where without the fix all 100 stayed out unasked.
