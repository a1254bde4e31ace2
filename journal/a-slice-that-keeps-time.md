# A slice that keeps time

[The 20 GB run](separate-machines.md#the-20-gb-run-failed-on-its-own-instruments) failed because the lab's slices stalled for up to 2.9 s. With the changes below it was repeated, and passed: the slices were at most 0.84 s late, and levelled off at about 11 GB.

## Finding the cause

We ran one slice of eight at its true size: 9.8 million rows, 19,000 written and 195,000 looked up a second, on three cores, with TLS.
One real region on two more cores stood in for four, under sixteen hosts' names. The old slice scanned each host eight times, for the other slices' rows.
Within four minutes it was 2 s late. (Builds shared the cluster's cores at first, and some lookups failed. The worst lateness came after that.)

The record had two small arrays for each row, its states and its sightings, so the collector followed 20 million pointers. That took 2.5 to 3.3 s, every
7 to 10 s, and whatever allocated meanwhile had to help. The 5 GB of weights have no pointers and were harmless.
Memory grew because a row kept three sightings for each of eight hosts for good, and dropped old states only when it was next written.

## What was done

- **Lists in one array.** Rows are in stripes of 2,048, and a stripe keeps all its lists [end to end](../lab/record/lists.go). When the array is full, every list in it is pruned
  and moved. The code that judges still sees slices, and is as it was.
- **A sighting goes when it can accuse nobody.** Once a host's next sighting is older than every open lookup and scan, it catches all that the earlier one would.
  A test compares the verdicts with those of a record that forgets none. The planted bugs did not change.
- **A slice owns a range of keys**, and `Scan` takes a part.

| a way to send each row once | verdict |
|---|---|
| look the rows up by id | Freshet learns from lookups what is read, so 44% more of them, all uniform, would change what is measured. It also misses rows that were never published; not built |
| a slice owns whole partitions | each lookup would go to one shard and each publish to 4 groups of 32, which flatters Freshet; not built |
| a range of keys in every partition | chosen. Two fields in the API, which also let a user scan in parallel |

| five minutes at true size | before (571d09c) | after (6b2e1a5) |
|---|---|---|
| lateness of the trainer; of the readers | 2.6 s; 1.5 s | 0.31 s; 0.07 s |
| objects on the heap | 22 million | under 1 million |
| the collector: longest marking; cores | 3.3 s; 0.5 to 0.9 | 0.09 s; 0.02 |
| resident memory at the start; at the end | 11.1; 12.0 GB | 9.3; 9.4 GB |
| cores, between scans | 2.0 | 1.5 to 1.7 |

A sixteenth of the rows at speed 16 played all 108 minutes. Its live heap rose from 0.52 GB to 0.61 in the first 30, while histories filled, and then to 0.65. That is
probably the tally's histograms, which do not depend on the rows. It ended with 0.77 GB resident and was at most 0.13 s late. So we expect 10 to 11 GB at true size.

## What is left

We wanted under 1.5 cores and did not get there. An answer costs four reads from all over 3 GB, and on this virtual machine each waits for a page walk.
Starting them together saved 8%. Huge pages took a check of a random row from 1.8 µs to 1.0, but Go's heap has them only if the whole kernel is set so.

A run at true size with huge pages was spoiled: the machine lost up to 48% of its time to its host's other tenants, the cluster's two cores no longer sufficed, and nearly all lookups timed out.
With thousands of them open, marking took 0.5 s, and the slice was 1.6 s late. So a slice can still be starved, and should have a core to spare.
