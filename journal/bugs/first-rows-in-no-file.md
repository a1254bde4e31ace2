# The steps after a restore skipped the only copies, and then deleted them

**How it showed.** Relays were killed in a cluster's first minute, and the origin was restored. Status named the relays as ahead, but only hosts had rows to set aside.
The steps said to salvage the relays' folders, which lacked 2,603 rows, and then to delete the hosts'.

**Found by.** A tester of the operator's tools.

**Cause.** A relay's log begins with its first checkpoint. One that got ready with no rows wrote none for a tenth of the target. And the steps took a relay that is named for one that has the rows.

**Fix.** Such a relay saves a partition as soon as it has a row of it. The steps salvage every folder that was set aside, and delete only what was imported.

**Test.** `TestARelayThatGotReadyWithNoRowsSavesItsFirstAtOnce`.

**Cost.** One small checkpoint for each partition, earlier than before.
