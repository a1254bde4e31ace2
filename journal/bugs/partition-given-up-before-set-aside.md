# A relay gave up a partition of which it had the last copy

**How it showed.** A dedicated relay was down through a restore, an override and the adding of a third relay. It came back with the only copy of the lost publishes, and could not at first set them aside.
It deleted the files of the 4 partitions that were no longer its own all the same. After the salvage 127 rows were missing or wrong. With a sound disk it was a race, which setting aside won in our run.

**Found by** a tester, who read the code.

**Cause.** A change of relays released a copy whatever it held. And after a restart, the file of a partition that was no longer listed was never read, so nothing set it aside.

**Fix.** A copy is [let go](../../internal/feeding/replica/leaving.go) only if it is in touch with the origin, if the marks of another partition of its group show that the log has its rows, or once it is set aside.
A relay loads every partition of which it has a file, and judges those that are not its own likewise.

**Tests.** `TestARelayGivesUpNoPartitionBeforeItHasQuarantinedIt` and `TestACopyIsLetGoOnlyOnceItsRowsAreSafe`.

**Cost.** A returning relay keeps such partitions in memory, and may not be ready, until it has a mark of their group. If it keeps no partition of that group, and [no seal speaks for them](needless-set-aside.md), it sets them aside after 5 s though nothing may be lost, and status names the folder.
