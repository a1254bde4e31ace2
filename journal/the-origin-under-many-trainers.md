# The origin under many trainers

## Small batches

256 trainers with batches of 1,000 rows, on 48 groups, cost 1.9 times as much for a row as large batches, against a target of 1.5.
A request had 21 rows. Each took a gRPC message each way, a goroutine to check it, and often another to propose it. Those were 30% of the profile.

| change | what it saves |
|---|---|
| **Rounds** (6565a504): one loop proposes for all of a node's groups. It never waits | a goroutine for each entry. A round shares one write to the log, and one to each node |
| A writer's checksum hashes its receipts in place (the same) | most of 2.5%. It still runs four times, each for a flip that the others miss |
| **The Go client sends a batch's parts to a node in one message** (19f0e518). The node checks them on one goroutine, and answers them together | up to 15 of 16 messages each way |
| Fixed gRPC windows (the same) | a ping after each piece of data |

They were timed only together, and with [the changes to Raft's messages](fewer-messages.md). This is `BenchmarkIntakeCost` on 8 cores with folders in memory, two runs at a time in turn. The host was busy in the last four.

| origin µs a row | e5b38e38 | with these changes | medians |
|---|---|---|---|
| 4 × 64,000 rows | 9.5, 8.0, 8.2, 7.5, 7.7, 7.6 | 7.3, 7.2, 8.0, 7.5, 7.8, 7.6 | 7.9; 7.6 |
| 256 × 1,000 | 15.5, 12.9, 13.6, 12.3, 15.1, 12.8 | 11.6, 11.7, 13.8, 10.4, 13.4, 13.3 | 13.3; 12.5 |

The ratio of the medians went from 1.69 to 1.65, and that of the means from 1.70 to 1.64. **The target is missed, and the gain is within the noise.**
Each part still has its own version, seal, receipt and outcome on three members. One version for a merged entry would save those, but two writers of one row would tie.

## The lane that hardly ran

With 24 groups on separate machines and 64 trainers, no group passed 55,000 rows a second, though its lane used a fifth of a core.
Each part of 50 rows took each of four copies' locks up to four times, and senders held each for about two thirds of the time. One trainer with large batches never shows this.

| option | verdict |
|---|---|
| Decide all parts first, then give each copy its rows under one lock | Not built. The undo log needs all of one version before the next |
| A goroutine for each copy | Not built. The same, and the simulation could not run it |
| **Hold all the copies for a merged entry** (7482b26b) | Chosen. Ten parts wait 4 times, and not up to 160. A lone publish locks each copy once |

A merged entry may now grow to 512 KiB. Parts over 64 KiB are no longer merged. The gain was not timed alone.

## Three outages under overload

| what happened | cause | fix |
|---|---|---|
| 16 of 24 nodes exited on full disks within a minute | Only a leader held back, and only once the log was eight times its rows | During a round a node watches its free room. Near the end of that it takes no proposals, appends or snapshots, and the round cuts all the log that it can |
| After their restart no group had a leader | At each campaign Raft reads every unapplied entry, under the node's lock | A member campaigns only within 16 MiB of the end of its replay |
| Ten nodes turned sick in turn | Each had taken the groups of the last, and its publishes then waited | That wait does not count against a node that stands in for a sick one |

Each has a test that fails without its fix. The first fix was at first only the pause. The simulation then filled the disk on 2 seeds of 10, as the paused follower caught up at the start of the next round.
So the reading of the free room now outlasts its round. No test shows that cutting more of the log is needed as well.

**What they cost.** A second node whose only symptom is slow commits keeps its groups while it stands in for the first. A node on a small disk may need to send a snapshot where the log would have done.

## A thousand tables

`BenchmarkTables`, both cases at once on five busy cores, gave 0.89 cores against 0.56, or 1.59 times. A checkpoint grew a new buffer for each table of each partition, and the collector then took twice as long as the checkpoint.
With one buffer (45d512f3) it gave 0.74 against 0.53, or 1.41, in one run. The target of 1.3 is still missed. An idle origin also costs more, 0.34 cores against 0.20, which was not profiled.

## Tests that changed

`TestANodeWhoseDiskHasFilledStartsAgainAndCutsItsLog` held up a round until the log had filled the disk, which no longer happens. Its disk now overstates its room until the node has exited. Its assertions are the same.
