# Hosts that died with their relay vanished from status

**Fixed.**

**Found by** a model that tested guards, status and deployment.

**How it showed.** After 4 of 6 plain hosts and a relay died, status had 3 of 3 ready. It now has 3 of 7.

**Cause.** Only the relay that a host last chose counted it, and a dead host cannot choose again. A relay also forgot its hosts when it restarted.

**Fix.** Every relay reports, for each shard, how many hosts it hears and how many it has known. The most that any has known, less the most that any hears, are gone. What a relay knew is kept in its folder, and by the origin nodes across its restart.

**Not chosen.** Reporting lost hosts under the relay that they chose counts one twice if it chose again and then died. Sending names would make the report grow with the hosts.

**Cost.** About 30 bytes a second for each shard in a relay's report, and a small file. A relay that was down for long misses, for 10 minutes, hosts that were retired meanwhile.

**Tests.** `TestHostsThatAreLostWithTheirRelayAreMissed`, `TestAHostThatOnlyOneRelayMissesIsNotLost`, `TestAHostThatDiesWithItsRelayIsMissedThroughRestartsOfBothRelays`.
