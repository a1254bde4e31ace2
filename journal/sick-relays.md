# Senders judge their relays, by comparing siblings

**Problem.** A relay lost its jobs only when its connections broke. One that was cut from its region but still reached the origin kept its feed, as the preferred relay.
One that lost the origin's large packets reconnected every 4 s, and took the feed back each time. At `5d53c00`, `sick-relay` failed 0.6 million rows for the first, 1.0 million for the second,
and 56,000 when the relay ran for 400 ms of each second.

**Who decides.**

| | why not |
|---|---|
| the sick relay steps down | it may be unable to act, and cut from its region it sees only that everyone else is gone |
| its sibling takes over on its own evidence | each of two relays that cannot talk would accuse the other, and only one can be fed |
| hosts vote | a plain host is not trusted, and could then stop a region or make jobs flap |
| **each sender, from its own meter and the relays' reports** | |

Only the last was built. Hosts' words reach the sender through the relays, and count only while a relay complains of its sibling too.
While the two exchange rows, any host can get them from either, so nothing needs to move. A verdict changes one thing, the order of preference.
Hosts, forwarding and the share of the links already followed the import.

**What is measured.** A frontier's age says nothing on a full link, where it is ten minutes by design, and leaves five minutes once it does. So the meter compares the bytes sent with the bytes
that the budget allowed, which are equal on a link that is merely full. Echoes of pings show that the bytes were taken in.

An idle sibling always looks well, so on a slow link the work would go back and forth. It is loaded with padding before it counts as a witness. The same padding
tries a sick relay again, so a failed trial moves no job.

**Measured,** on an 8-core virtual machine that ran two or three such clusters at once. One run each.

`sick-relay` ran with one shard: direct at 32 MB in two regions, and a full mesh at 24 MB in three, with a budget scale of 0.45. In both, no row failed and no healthy node was named.
The stalest row was 801 and 814 s old. These runs came before the changes for congested links below.

| fault | status named the relay after, in model seconds: direct | mesh |
|---|---|---|
| cut from its region | 39 | 46 |
| loses the origin's large packets | 36 | 42 |
| runs for 400 ms of each second | 67 | 62 |
| a card of a tenth of the budget | 32 | 42 |
| 30% loss | 51 | 53 |
| a slow disk | 384 | 196 |

**What failed on the way.**

- *The fair share alone* (dafa581). On direct links it was right. In a mesh with links of 36 KB/s, senders found healthy relays sick every few seconds, and all nine hosts refused.
  Turns there are whole packets, so a heavy connection gets well under its share, and one frame can hold a ping up for over a second. We first blamed the lowering of the budget after the load,
  which was only the first such moment. Now the budget says how long it has held each connection, and that time is never counted against it (dbc538f). In the next run there was no false verdict.
- *Five clusters on eight cores.* Each relay was the better one in turn, and jobs moved every few seconds. A witness that has lately had symptoms itself now needs three times the evidence.
- *Refusing a sick claimant only while another relay held the feed.* In a mesh the two relays choose their routes apart, so the sick one could ask a sender that its sibling did not use.
  With that, three more hosts refused 17 minutes into a cut, and the mean stood at 70 to 80 s. Refusing it whenever a healthy sibling imports, by any route, left 42 s and no refusal. A dead relay leaves 32 to 34 s.
  The same build also stopped a suspected relay from announcing its claims, and we did not separate the two.
- *Letting the name decide between two relays that cannot talk.* That moved jobs and shares though every plain host was being fed, and the simulation's test of loans said so. It then applied only to a shard with no plain host, which was [bug 80](bugs/80-siblings-cut-apart.md).
- *A probe that counted only bytes.* With 30% loss a relay passed it, by spending what its sibling left, and got its work back twice. Retransmissions now count against it.
- *Counting bytes that the kernel had accepted.* In the simulation, an origin node that lost its own large packets blamed one relay, on the word of a probe to the other that had not arrived either.
- *Taking a sibling at full rate as proof that the link is sound.* On a link narrowed to 0.8 of its budget, TCP starved one connection for over 8 s while another ran at full rate, and senders blamed both relays.
  The witness lost packets too, which it does not when only its sibling is sick. So with such a witness only a gross failure of 12 real seconds counts. The same run then had no false verdict.
  The first form of that rule never found lost large packets on a link with 2% loss, and 148,000 rows failed. We think that each new connection looked well for a moment, and so emptied the bucket.
  A reconnection after starving now counts against the relay, and no row failed.
- *Three slow writes in a row as the sign of a slow disk.* On a very slow one a single probe outlasts the three, so status named the relay for only 60% of the time.
- *A relay that had recovered refused again,* three times in the next minute, while its sibling did not. We think that the marks which it got through its slow card were dated by pings that had waited in the queue,
  and so looked up to 30 s too old when its frontier reached them. Marks are now sent again after a stall.

**Not done.** Noticing a cut takes about 5 real seconds however fast the lab runs, and the rows that only the sick relay got in that time cross again without bases.
At speed 10 that left a stalest row of 780 to 810 s, and 874 s once when the cores were 85% busy. At speed 20 we would expect hosts to refuse for a moment.
On a link that loses packets itself, a relay that takes in between a quarter and 70% without heavy loss is not found.
A relay whose only fault is that it sends slowly cannot be probed, since it has no share to send with, so it is tried with real work.

## When both relays are short of CPU

In a mesh confined to two cores of a busy machine, siblings were found sick in turn, mostly because one had been paused for just over a third of the time and the other for just under.
Relays now report their [slowdown](a-sick-origin-node.md#when-every-node-is-short-of-cpu), and whether they are paused at all. While siblings share a shortage, being slow is no evidence.
Each of the next two runs showed a rule that was still too quick. One process can be unlucky for seconds while its sibling is not, so pauses must last 12 real seconds.
And a starved relay's connections stall as if they were cut, so a cut must last as long if either relay has lately been paused.
The third run named nobody, and failed no row.

That caution had a price. On busy cores a relay with 30% loss took 105 s to find, and meanwhile status named its sound sibling for the cut between them.
Lost packets are now never put down to a lack of CPU.

A relay and an origin node were also starved alone, to a hundredth of a core each, for 18 model minutes. Both were named and no row failed,
but only after 6 and 8 model minutes, and the worst row reached 894 s. Their neighbours were short of CPU too, so they did not stand out enough.
The slowdown now separates them further, which was not run again. With a third of their usual CPU they kept up, and were not named.
