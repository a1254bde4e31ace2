# A burst of dense layers filled the origin's disks

**Fixed.** Found by a model that tested the origin. Eight trainers published layers of 32 MiB, and two nodes exited at every start.

**Cause.** The brake worked only during a round of checkpoints, and did not count queued entries. A round also copied unapplied entries, room or no room.

**Fix.** The room is measured after every write, less what is queued. When it is short, the node takes no entries and begins a round. The copy waits one round if it does not fit.

**What failed.** With only that, one node of three still filled its disk in one of two runs. By reading: each round lets the log grow a little, and rounds followed each other while a member that was fetching a snapshot kept the log from being cut. Such a round now waits, and the room kept includes rows that no checkpoint has yet.

**Test.** `TestABurstOfLayersDoesNotFillTheOriginsDisks`.

**Cost.** One `statfs` for each write to the log. Trainers wait sooner on a small disk.
