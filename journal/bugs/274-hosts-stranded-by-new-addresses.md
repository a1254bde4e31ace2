# Hosts are stranded when their relays' addresses change

**Fixed in part.** Status now names such a host. It is still not fed.

**Found by** a model that read the documents for faults stated as limits.

**How it showed.** After both relays moved, on empty folders, the host was neither fed nor named in any warning.

**Cause.** A host hears of relays only from addresses that it knows, and only relays knew of hosts.

**Fix.** The origin nodes keep the [census](285-hosts-vanish-with-their-relay.md) of a relay's last run for 10 minutes, by the relay's name.

**What is left.** To feed the host, the origin would have to record hosts' addresses, and new relays call them. That was not tried. A DNS name in `--relay` avoids it.

**Tests.** `TestAHostWhoseRelaysHaveAllMovedIsFedOrNamedByStatus`. It now waits until the relays have heard of the host before it kills them.
Without that wait it passed eight runs of eight, but it cannot always: a host is known to the origin only after two reports, half a second each. One whose relays both die sooner is never named.
The next test has no such wait. `TestAHostWhoseRelaysHaveAllMovedIsFed` is expected to fail.
