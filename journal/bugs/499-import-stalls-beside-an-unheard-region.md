# An import stalls after a change of leader, beside a region that nobody has heard

**Open.** Found by a model that checked a changed test. In CI, an import of 100 rows in `TestPublishesToABackupDoNotProveALostRelease` got no room in 200 s, on a link of 1 Gbit/s. That test now gives `--unpaced`, which hides this.

**Cause, by reading.** Group 0 changed its leader as the import began. `pacingRequest` never sets `BytesPublished`, so the new leader assumes that a full window was granted. Since 254, an unheard region never shows that to have crossed, so loads wait for one bound.

**To try.** Send the load's published bytes in `ReserveRequest`, test a takeover beside an unheard region, and take `--unpaced` out of that test. It has not been reproduced, and has no expected failure.
