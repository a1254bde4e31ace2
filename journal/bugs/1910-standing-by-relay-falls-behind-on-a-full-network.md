# A relay that stood by fell behind until it refused, with idle cores

- **Found by** [run 7](../the-full-rate.md#run-7-the-origin-holds-and-two-relays-refuse) on separate machines. No row was wrong.
- **How it showed.** Two relays had lost their imports while their machines were robbed. Both then fell 60 s behind and refused. `europe-relay-3-1` stayed so until the writes ended, 120 s later, though it lost no time and was 23% busy. The relay that had lost power was not ready until then either.
- **Cause.** A relay that imports nothing gets the whole shard over one connection, and gets each block in both forms. That was about 90 MB a second, where the link's form has 34. The connection carried 60. Only a connection under 14 MB a second was ever sent the link's form alone, since a faster one might have a receiver that is short of CPU.
  The records do not say what held the connection to 60. The machines' tunnel is the likeliest.
- **Fix.** The sender asks its kernel what each write has waited for. If writes wait for a third of a second in a second while the receiver's window has room, the connection is narrow at any rate. If they wait as long for that window, it is wide again. This also ends the rest of [bug 1790](1790-four-rounds-crowd-each-other-out.md).
- **Not chosen.** The receiver could say that it is idle. But so it is when its sender is short of CPU, and where they share cores the dearer form would make that worse.
- **On one machine,** one relay fed a host 80,000 rows a second of 512 weights, which took 176 Mbit/s. Each figure is one run, and 550,000 rows were checked in each.

  | the host's card | `c18d1f92` | now |
  |---|---|---|
  | 85% of that | 8.2 s behind after 45 s, and growing | 0.3 s at worst |
  | 110%, and a pause of 20 s | still 18 s behind after 45 s | current after 30 s |

  It costs that host half as much CPU again. We first tried with two relays, and saw nothing: each connection was then under 14 MB a second.
- **Tests.** `TestAFastConnectionIsNarrowWhileItsNetworkAndNotItsReceiverIsShort` and `TestAWaitForASlowReaderIsNotBlamedOnTheNetwork`. Each failed with its rule taken out.
