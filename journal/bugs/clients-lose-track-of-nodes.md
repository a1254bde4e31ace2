# Two ways in which clients lost track of nodes

**Found by.** A tester of the clients.

**How it showed, and why.**

- A Go publisher could not publish to a table that was added after it started, once the node that it was given was down. It asked only that node for tables.
- Both relays were down for over a minute, and lookups went on. When one returned, it answered before its hosts had found it, and readers forgot all hosts for a second.
  The minute for which an unlisted host is kept had run while no relay could list it.

**Fix.** The publisher asks every node that it has heard of. In both clients, the minute starts again when relays answer after a gap of over half of it.

**Tests.** `TestAPublisherLearnsOfATableWithoutTheNodeThatItWasGiven`, `TestAReaderKeepsItsHostsWhenARelayReturns`, `test_a_reader_keeps_its_hosts_when_a_relay_returns`.

**Cost.** A host that is gone is kept as a last resort for a minute more after such a gap.
