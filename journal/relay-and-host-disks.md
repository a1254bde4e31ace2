# Relays and hosts keep checkpoints, and no log

[They no longer do](a-tenth-of-the-disk-writes.md).

**The problem.** A host must come back quickly with its shard, and never go backward, even from an old disk with good checksums.

Because the disk may be old, nothing on it can show that the host holds what it served. That proof has to come from the relays
after every start. And the same comparison that gives the proof also fetches what is missing, over the local network.
So a log on the host would add no safety. It would only shorten a local catch-up.

| option | written for each byte applied (arithmetic) | lost in a crash |
|---|---|---|
| Log and checkpoints | 1 for the log, plus the checkpoints | under a second |
| **Checkpoints only, once half of a partition's bytes have changed** | about 2 | up to ten minutes of changes, fetched from a relay |

We chose checkpoints only. They are written while rows change, and claim the frontier from their start.

**What it costs.** If every node of a region loses power at once, the changes since the checkpoints must cross the link again, raw.
A clean stop saves first, so planned restarts lose nothing.

**Hosts listen to both relays.** That doubles their local traffic, and the second copy of a row is dropped after one lookup.
In return a dead relay needs no detection and no failover on the host. [They no longer do](one-relay-and-one-block.md).
