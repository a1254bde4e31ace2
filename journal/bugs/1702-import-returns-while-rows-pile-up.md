# An import returned while the sibling's rows were piling up

**Fixed.** No answer was wrong.

**Found by** a model that read the logs of [a run on 96 relays](../a-robbed-relay.md#the-second-run-on-96-relays).

**How it showed.** After some returns of an import, the relay began its feed again and again, for 4 to 8 s. In the simulation, a burst of writes just before a return ended the new import six times. We have not shown that the real run had this cause.

**Cause.** Each row that the sibling had yet to pass on ends the import. The relay waited only while the two frontiers' ages differed, by 8 s at the default target, and those show nothing while the origin's frontier stands still.

**Fix.** It also waits while the sibling says that its rows are piling up for the connection, which every ping carries already. The same burst now ends the import no time.

**What is left.** A move still costs a partition one or two new sessions, for the rows that were in flight to the old importer.
A handover in which the old one stops first would avoid those, but would throw the rows in flight away with their bases, so we did not build it.

In [run 7](../the-full-rate.md#run-7-the-origin-holds-and-two-relays-refuse), one relay began its feeds again 150 times, and a host's frontier was 23 s old. That relay was behind on a full connection ([bug 1910](1910-standing-by-relay-falls-behind-on-a-full-network.md)). We guessed that a backlog which is shrinking passes both checks, but 24 such bursts in the simulation ended no import, so we changed nothing.

**Test.** `TestARelayTakesNoImportBackWhileItsSiblingsRowsPileUp`, in the simulation. It failed before the fix.
