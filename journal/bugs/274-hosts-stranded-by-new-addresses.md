# Hosts are stranded when their relays' addresses change

**Fixed in part.** Status names such a host. It is fed if one of its relays has kept its folder.

**Found by** a model that read the documents for faults stated as limits.

**How it showed.** After both relays moved, on empty folders, the host was neither fed nor named in any warning.

**Cause.** A host hears of relays only from addresses that it knows, and only relays knew of hosts.

**Fix.** The origin nodes keep the [census](285-hosts-vanish-with-their-relay.md) of a relay's last run for 10 minutes, by the relay's name.

A relay also keeps its hosts' addresses in its folder. Once it is ready at another address, it [announces](../../internal/node/relay/announce.go) that to each of them until it connects.
A host asks there only if no relay that it knows answers, and only once it has a cluster id to check. So a relay of a restore drill draws no host away from live relays that answer. One on an adopted folder [calls no host](1925-an-adopted-copy-takes-over-live-hosts.md).
`TestAHostWhoseRelaysHaveAllMovedIsFedIfOneHasKeptItsFolder` failed without the announcements.

**What is left.** If the folders are lost too, the origin would have to record hosts' addresses and send them back. That needs reports that grow with the hosts, on the narrow way back, and a new message down the link.
It was designed and not built, since such relays need an operator anyway. A host that restarts before it is called heeds no announcement. A DNS name in `--relay` avoids both.

**Tests.** `TestAHostWhoseRelaysHaveAllMovedIsFedOrNamedByStatus`. It now waits until the relays have heard of the host before it kills them.
Without that wait it passed eight runs of eight, but it cannot always: a host is known to the origin only after two reports, half a second each. One whose relays both die sooner is never named.
The next test has no such wait. `TestAHostWhoseRelaysHaveAllMovedIsFed` is expected to fail.
