# Slow hosts stop both relays' imports, and healthy hosts fall behind

**Fixed.** Found by a model that tested one shard at a sixteenth of its full rate. It is an outage, and no row was wrong.

**How it showed.** The cards of 16 of 18 hosts carried a sixth of their blocks for 90 s. Once those hosts were a minute behind, both relays almost stopped importing, and the healthy hosts fell 28 to 34 s behind, in three runs of three.

**Cause.** A session that left the log while it was connected got a backlog of its own. The relay looked up every row of the last minute for each such host, under the partition's write lock and before the ration applied. It then recorded each imported row for each of them.

**Fix.** The backlog is gone. Such a session keeps only an epoch, and waits for [a round](../rounds-in-place-of-backlogs.md). In the same case the relays then fell 0.5 s behind, and the healthy hosts 0.1 s. In a second run, on a much busier machine, they fell 3.9 and 4.0 s behind.

**Tests.** `TestHostsThatAreTooSlowHoldUpNeitherTheirRelayNorAnother` fails at `bbf1eae2`, where the relay keeps 3,985 rows for one host. `TestHostsThatAreOffTheLogCostTheirRelayNothingWhileTheyWait` needs the new code to compile, and so was not seen to fail first.
