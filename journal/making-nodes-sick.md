# Making nodes sick, and cutting their power

**The problem.** The lab could kill, pause and cut off a node, and Freshet stood all of that. A node that was merely slow took regions down, and no scenario showed it.
The new faults had to work on an unchanged program, so that old and new commits meet the same ones, and on a kernel without `netem`.

## How each is made

| fault | chosen | not chosen |
|---|---|---|
| large packets vanish | a routing rule for one pair of addresses sends packets through a delay line in the receiver's site, which drops them by length | A smaller MTU sends ICMP, so path MTU discovery cures it. A `tc` filter on length sees offloaded segments of 64 KB, so it would go on dropping from a sender that had lowered its segment size. A drop at the sender would hide retransmissions from the budget's counter |
| heavy loss | the same lines, to and from every other machine | |
| slow card | a `tbf` at each end of the machine's cable | |
| stutter | SIGSTOP and SIGCONT | a CPU quota lets an idle node answer at once, which is another sickness |
| slow disk | ext4 on a loop device, with a limit on that device in the root `blkio` group | A limit on the server's own group misses the journal's thread and the kernel's writeback. Freezing the file system now and then, or FUSE, leaves processes stuck if the lab is killed |
| loss of power | freeze the process, drop its packets, shut ext4 down without flushing (`EXT4_IOC_SHUTDOWN`), kill, and mount again | a copy of the image takes as long as the disk is large, and is of no single moment |

Only the chosen ways were built. The slow disk needs version 1 of cgroups, since version 2 has no limits in its root group.

## What `5d53c00` does

One run of each, on direct links: 32 MB at speed 15, two regions, on a crowded machine. Rows failed, in thousands, from each fault to the next:

| | stutter | large packets | cut from its site | slow card | 30% loss | slow disk |
|---|---|---|---|---|---|---|
| `sick-origin` | 1,782 | 2,349 | 201, left over from the fault before | 0 | 548 | 0 |
| status named the node | never | for a moment | throughout | half of the time | a fifth of the time | never |
| `sick-relay` | 56 | 1,034 | 605 | 0 | 0 | 0 |
| status named the relay | never | for a moment | never | a tenth of the time | never | never |

**A wrong guess.** We expected the slow card and the slow disk to be the worst. They are so slow that the node loses its groups or its connections, as a dead one does.
What hurts is a node that is just well enough to keep its job.

## Judging

- **Naming once is not naming.** Three faults made the old status name the node for a few seconds, as a connection broke. So the figure is the share of time from then on.
- **Only a warning's subject counts.** `hosts_not_ready` names a serving relay in its text, which is the old habit of blaming the hosts.
- **Flapping is counted for one job.** A sum over all groups would allow one group to flap while the others stand still.

## Relays that serve

Old scenarios name `europe-relay-1`, and mean one relay of every partition. With two relays to a shard, that name could have gone to the first relay of shard 0,
and every such scenario would have passed while testing half as much. So it is a second name for the first relay of *every* shard, and one file runs on both layouts.

A killed relay is now a host that is not ready. Listing it under `concerned` would excuse it for the whole run, and would take its region out of `others_rise`.
The lab instead excuses only an outage that begins while a fault is on that relay.

Plain hosts now save only when they stop. `flip-bits`, `truncate` and `old-disk` would have found no rows on them, and passed. Such hosts are now stopped and started once before the run.

**The mesh needed other partitions.** `lost-relay` refused before its fault had begun. A region now has four relays, each with a quarter of every link, and
24 partitions over four relays and four regions are one and a half each. At minute 15 of a mesh with no fault, on a quarter of the budget (128 MB at speed 8, one run each):

| relays | partitions | mean staleness | worst row |
|---|---|---|---|
| two, dedicated | 24 | 46 s | 590 s |
| four that serve | 24 | 89 s | 751 s, and rising |
| four that serve | 48 | 51 s | 599 s |

For a while the lab gave a mesh a number that divides evenly. That hid a regression, so it has 24 again, and [Freshet was fixed](a-mesh-after-a-cut.md#shares-that-do-not-divide).
