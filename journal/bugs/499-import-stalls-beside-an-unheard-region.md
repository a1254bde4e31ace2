# An import stalls after a change of leader, beside a region that nobody has heard

**Fixed.** Found by a model that checked a changed test. In CI, an import of 100 rows in `TestPublishesToABackupDoNotProveALostRelease` got no room in 200 s, on a link of 1 Gbit/s. For a while that test hid it with `--unpaced`.

**Cause.** Group 0 changed its leader as the import began. Only a rollback said how much it had published, so the new leader assumed that a full window was granted. Since 254, an unheard region never shows that to have crossed, so loads waited for one bound.

**Fix.** Each answer says how many bytes it grants, and both clients send the sum back. A new leader assumes that much, and at most a window. Without that cap, a long import would lose a window after each 30 s of silence.

Expiry had the same mistake, even with no change of leader: its first request always counted as a full window. It now sends an estimate, from the deletes of the groups that its node leads. That is too low after the node has restarted.

**Tests.** `TestASmallLoadGoesOnUnderANewLeaderBesideAnUnheardRegion`, which got no room in 60 s without the fix, and `TestALongLoadThatFallsSilentIsChargedForItsPastOnlyOnce`. The import that first showed it is paced again.

**Cost.** Two fields in `BulkService`. A load that really has had a window still waits one bound for an unheard region, counted from each new leader's first look, since that region may be serving.
