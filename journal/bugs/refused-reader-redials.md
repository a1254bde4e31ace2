# A Reader that was refused redialled for ever, over the budget

**How it showed.** Readers in Asia were given the relays of both regions. They worked, so nobody saw that Europe's relays refused them.
A full link of 1 Mbit/s then carried 1.05 of its budget with one Reader, and 2.04 with 21.

**Found by.** A tester of the budget, attacking the fix for [bug 68](68-uncounted-traffic.md).

**Cause.** A Reader kept a connection to every address that it was given, and gRPC redials twice a second. Each try sends about 2 KB, which no budget counts.

**Fix.** In Go and in Python, a Reader closes its connection to a relay that places it in another site, and leaves that relay alone for a minute.
As soon as a relay of its own region answers and does not list that address, it forgets the address.

**Tests.** `TestAReaderLeavesARelayOfAnotherSiteAlone` and `test_a_reader_leaves_a_relay_of_another_site_alone`.

**Cost.** After a mistake in `networks` is corrected, a running Reader may take a minute to ask its relays again. It keeps its hosts meanwhile.

**What it leaves.** [The first try](first-try-of-a-refused-client.md) still crosses the link, as does one a minute while no relay answers. Publishers were not changed.
