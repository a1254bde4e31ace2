# A relay takes a host's rows only on the origin's word

**The problem.** A relay that had lost its rows subscribed to a host as to any sender. It believed the host's rows, frontier, marks and drops, and passed them on, to other regions too.
A region has hundreds of hosts, with one certificate.

| option | why not |
|---|---|
| Never refill | Losing both relays then costs the whole partition over the link: 40 minutes for a region. |
| The origin signs each row | 16 bytes or more on a row that codes to 30, on every link and for ever. |
| Take the rows as before, and audit before serving | The host's frontier and drops would be in the copy already. The audit's sum of xxh3 is public, so a host can search for lies that cancel. And a listing of false versions would change the origin's belief. |
| **Keep them apart, and have the sender vouch for ranges under a secret** | Chosen. |

A row's part of a sum is HMAC-SHA-256 under a secret that the relay draws at its start and tells only its sender. That takes 335 ns for a row of 256 bytes, against 78 ns for xxh3, on a loaded machine.
The checks change nothing in the sender. The usual comparison follows, and finds whatever was refused.

**Rows that are waiting.** On a full link a third of a host's rows are older than the origin's. We expected to lose those, or to need a kind of row that is a base and nothing else.
But the origin keeps exactly those values, as its bases, with their versions. So it vouches for either state of a row, the ranges match, and the waiting rows keep their bases and deadlines.
Only a row whose base did not fit in `feeds.memory`, or that was in flight, crosses whole.

| false rows among 50,000 | bytes of checks for each row |
|---|---|
| none | 0.03 |
| 0.1% | 0.22 |
| 30% | 11.4 |

The lab's `refill` still sends no extra bytes (`extra_bytes_share` -0.003, at 32 MB). With both relays wiped on a full link no host dropped out, and staleness rose by 15.1 s,
against 11.6 s before. Each of those is one run on a loaded machine.

**What else a host could do.** It could never finish, which kept the relay from importing at all, or send without end. So the sender says first how large the partition is.
A host must keep a pace that would deliver that within the target, and may send a quarter more. That is why a refill now begins only once the relay has reached its sender.
A refill could not make a host ready without the origin anyway.

**A lie or an old row?** A refused row may only have been replaced upstream. The relay keeps 256 of them until it has caught up, and names the host only if one then proves never to have been published.

**What we got wrong.** A relay ended its import whenever a host seemed to be ahead, to begin again with a refill. Whether one seemed so depended on the session with the sibling, which the import could end.
The simulation never converged in 3 of 100 seeds. A copy now decides once.
It also blamed honest hosts in two ways: for rows that an override had lost, and for rows that the sibling had fed them since its start. The simulation now fails on any such blame.
