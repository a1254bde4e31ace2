# Status said that a host held lost publishes before the host had saved them

**How it showed.** The origin and the relays were restored from backups, so that only hosts were ahead. Four seconds after status said `a host of as1: holds publishes that the origin has lost`,
the hosts were killed. They had saved at most 4 of 12 partitions, and 500 to 6,000 acknowledged rows were lost, in three runs of three.

**Cause.** A relay reports the claim in a host's subscription, even if it refuses that subscription. The host [saved](26-host-keeps-last-copy.md) only on the evidence of a session,
and a restarted relay gives it none until the relay has been verified. Status never asked the host. Also, a save that had failed was not tried again.

**Fix.** A host saves a partition once a relay has refused it, or has answered from below the host's highest version, and no mark has come for 3 s, or only lower ones.
That needs nothing new from the relay. The host reports whether it has finished. Until one of a relay's hosts has, and none is still saving, status does not say `holds`,
but that the host must be stopped only with SIGTERM. The warning's code is `origin_behind` from the start, as before.

**Tests.** `TestAHostSavesItsRowsBeforeARelayThatIsBehindCanProveALoss`, `TestAHostSavesNothingWhileItsRelaysRestartInTurn`,
`TestStatusSaysThatAHostHoldsLostPublishesOnlyOnceItHasSavedThem`, `TestLostRowsThatCouldNotBeSavedAreTriedAgain`.

**Cost.** A host writes its rows once, with nothing lost, if both its relays restart together, or one does while the region gets no marks. The reports of hosts and relays have one more field.
A partition that still changes after the sign, as while an empty relay is loaded, is written again. Of hosts or relays of an earlier release, status never says `holds` under `a host of`.

**Left.** [A crash before the save has ended](host-crashes-before-its-save.md) loses the rows. Status can speak only of the hosts that have reached a relay.

**Found by** a tester of the operator's tools.
