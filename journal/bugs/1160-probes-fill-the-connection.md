# Copies of one append filled a slow follower's connection

**Fixed.** No answer was wrong, but a group could commit nothing for 20 s.

**How it showed.** In [the second run at the full rate](../where-the-time-goes.md#run-2), a sound leader whose followers lost over half their time acknowledged nothing for 12 s, while it sent 30 MB a second. Its commits then took 17 s. In the first run the worst took 7.

**Cause.** After an election or a refused append, Raft probes for the end of the follower's log. Until the answer comes, it sends the same append again at every heartbeat, with all its entries.
Heartbeats have a connection of their own, so they go on ten times a second however slow the entries are. The copies delay all that follows. Once 128 MB wait, the transport drops the next real append, so the follower refuses the one after it, and Raft probes again.

That was always so. But `928a1a01` [raised an append from 2 to 8 MB](../appends-in-flight.md), and so the copies from 20 to 80 MB a second. Its test delayed appends, and the simulation had no connection that could fill.

**Fix.** A probe that repeats the last one goes without its entries. The follower answers it just the same, and Raft then sends whatever is missing, so a lost probe costs one more round trip.

The simulation now has such a connection. A group takes 10 MB a second for 30 s, and its connections carry 15, but only 5 for four seconds. Each figure is the slowest entry, and then the longest time without a commit.

| | only the slow seconds | and a second's appends are lost |
|---|---|---|
| 2 MB | 2.2 s; 0.2 s | 3.0 s; 1.3 s |
| 8 MB | 3.6 s; 1.4 s | **23.5 s; 21.0 s** |
| 2 MB, with the fix | 2.2 s; 0.2 s | 2.8 s; 1.3 s |
| **8 MB, with the fix** | 3.6 s; 1.4 s | 4.6 s; 2.5 s |

So 8 MB still costs something where the connection is the limit, since an append commits only as a whole. It stays because 2 MB leaves a group behind for good once a round trip takes a third of a second.

**Test.** `TestAGroupWhoseFollowersAreSlowRecoversFromALostAppend` failed before the fix.

**What is left.** That this is what happened in the run is inferred, since nodes do not log their probes. The fix has not been run on many machines. A leader still reads a repeated probe's entries, from its disk if they have left its cache.
