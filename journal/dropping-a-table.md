# A drop is one fact, and each session begins with it

**The problem.** A reload refused to remove a table, and a restart without it only hid the name: the rows stayed in
memory, on disk and in every feed, and came back with the name. A drop has to reach hosts that are cut off or have old disks, keep the four
promises, and not be possible by a slip.

**Options.** Only the last was built.

| option | why not |
|---|---|
| Each node frees the tables that its file lacks | One stale file destroys published rows. Hosts have no file. |
| Delete every row | Each tombstone crosses every link, and a slab keeps the memory of its freed rows. |
| A new table id for each life of a name | The id picks a row's partition. Clients would route by the old one, and a host that had heard of the name but not of the rows would answer with a lower version. |
| A marker row, fed like any other | The sender forgets the table's backlog, so its receiver's frontier could pass those changes before the marker arrived. And a comparison that was under way would list every row, and call it gone as of a version at which it existed. |
| **"Dropped at version V", kept with the table and listed in every `Start`** | Chosen. A copy that learns of a drop ends its sessions, so there is no session in which the sender knows and the receiver does not. |

The drop stands for a tombstone of every key: rows up to V are removed and ignored from then on, and "not found" answers with at least V.
So a name needs no new identity to be used again. It costs one comparison on every feed, and the senders forget what each region reads, as
they do at a change of leader. We did not measure what that does to staleness.

**Against slips.** It takes a field in the file, which deletes nothing, and then a command. We first meant to allow a drop once the table was *missing*
from the file. But a stale file lacks every new table, and with the entry gone nothing would stop the name from coming back in another shape.

**Details.**

- A checkpoint is written while rows change, so drops go at its end. At its start they could miss one that had taken away half of the table.
- The origin deletes its log only a round after the checkpoint, and an idle one had no reason for another round. Now a log that is over twice the size of the state is one.

**Evidence.** The simulation drops and refills tables among all its other faults. 100 seeds pass. Of its usual 12, planted bugs fail this many:

| planted | seeds that fail |
|---|---|
| "not found" ignores the drop's version | 12 |
| `Start` lists no drops | 12 |
| checkpoints leave drops out | 6 |
| spilled rows stay in a feed | 3 |
| a sender that is behind may bring rows back | 2 |

In `BenchmarkSnapshot`, dropping a table of 1,024 MB took the largest node from 1,256 MB resident to 86 MB, and within 30 s no data folder held a tenth of the table. With 512 MB the disks took 36 to 60 s.
