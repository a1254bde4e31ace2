# Names, silent addresses and firewalls

**Problem.** Three ordinary faults, each with mocks in network namespaces and TLS on:

| fault | before | after |
|---|---|---|
| The first of two name servers is down, and the link is cut for 8 s | No relay reconnected in 150 s, the region refused, and a new host could not join | 0 of 350 lookups failed, and the host joined |
| A firewall forgets idle connections | A Python ranker's lookups failed for 9 to 12 s | 0 of 1,119 failed |
| A tunnel silently loses packets over 1,400 bytes | Status said to check the origin and the relays | Status names the link and the MTU. The region still refuses until that is mended |

## Names

The resolver needs 5 s to give up on its first server. Feeds dial for 2.5 s, Raft for 1 s, and a host asks a relay for 1 s. Each dial began its own lookup and cancelled it.

| option | verdict |
|---|---|
| Raise the timeouts to 8 s | It passed the case once. But short dials are what make a healed cut recover quickly, the budget's allowance for unanswered calls rests on them, and two dead servers need 10 s |
| Cache answers for a fixed time | A pod that moves would be missed for that time |
| **Look up at every dial, apart from it, and fall back on the last answer after 200 ms** | Chosen, in package `reach`. With a resolver that is well nothing changes |

Only a name server's word ends an answer. "No such name" does, since that error tells an operator more than a dial of an old address.
A stale answer does no harm beyond a failed dial: every peer is checked by name and cluster id.

A feed pays for each attempt beforehand. So it finds its address first, tries only one for each attempt, and moves one that fails to the back.
Everything else stays inside a site, and races a name's addresses 250 ms apart. Go's own dialer gives each address at least 2 s, so it never reached a second one.
`Status` asked three nodes at a time, and three silent ones held it for longer than the command waits. Each now gives up its place after 2.5 s.

In Python gRPC resolves, and a channel keeps its last answer. That is enough for readers, whose channels last. A publisher makes a new channel for each attempt, so it keeps the answers itself.
With a dead first server a new publisher or reader took 4 s to open. With every server silent, a publisher published 0.03 s after a cut of 12 s had been healed for 12 s.

Both that rule for "no such host" and the first gap below were [later changed](bugs/1269-a-failing-name-server-strands-nodes.md).

**Not covered.** A process that starts while no name server answers has no last answer: none is saved on disk. A Python reader's first timeout must be longer than one lookup.
The clients of S3 and `freshet probe` use Go's HTTP dialer, whose timeouts are long enough.

## Idle connections

The nodes enabled keep-alive, but with the system's two hours. They now probe after 30 s, which covers any client in any language. Feeds are left out, since they ping, and so no probe crosses a budgeted link.
Go's gRPC connections send no probes of their own: under their `TCP_USER_TIMEOUT` of 5 s, one lost probe would break a connection. Direct connections probe in both clients, so one that was forgotten anyway breaks while it is idle.
A firewall that loses all its state under load still costs one call for each direct connection, of which there are at most 16 to a host.

## Large packets

A cut also leaves bytes unacknowledged. The difference is that small packets still pass: the peer's pings keep coming 1.5 s into the stall, or the connection had only just opened.
Three such connections in a row, each opened after the last had ended, make the finding. That takes about 13 s. Only links between sites are watched, and only the node that sends the large packets sees it.
If that is a relay, its report may be what is lost, and `freshet_trouble` is then the only sign.

Curing it was not tried. `tcp_mtu_probing=2` is the machine's to set, and a lower `TCP_MAXSEG` must be set before the SYN, by the relay, while the origin is the one that knows.

## Lists

Commas, semicolons, white space, quotes and a list's brackets all separate addresses, by one table of cases for both clients. A flag that takes a list still refuses an empty item, which is how an unset variable shows.
