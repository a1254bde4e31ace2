# A fenced trainer's last publish came back with an old leader's folder

**How it showed.** A leader died with a publish that no other node had. The operator fenced that trainer and rolled the model back. The node's seat went to another member, with no override.
When its folder returned, the publish was merged: it overwrote and deleted acknowledged rows.

**Found by.** A tester of the operator's tools.

**Cause.** The fix for [bug 21](21-returning-disk.md) set aside all of a member's log unless the group held all of it. But the tail of a deposed leader was never published, and a merge knows no writers.

**Fix.** A verdict now says from where the asker's entries are void: a later term went on without them, and neither a [restart](newer-by-one-publish.md) nor an override came between.
Those are never set aside. If nothing else is lacking and there was no override, the member just gives up its seat. It no longer acts on the word of a follower that lags.

**Tests.** `TestAFencedTrainersLastPublishDoesNotComeBackWithAnOldLeadersFolder`, `TestADeposedLeadersLastPublishIsNeverMerged`.

**Cost.** A new field in verdicts.

**Left.** A tail that an override or a restore went on without is merged whole, unless [its writer was fenced in between](fenced-tail-after-an-override.md). Nothing can tell which of it was acknowledged. That is [an open bug](tail-that-may-be-acknowledged.md).
