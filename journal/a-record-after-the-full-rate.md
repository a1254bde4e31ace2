# A record of clients through faults, after the changes for the full rate

The work for [the full rate](the-full-rate.md) changed how slow leaders hand over, how large an append is, how clients find leaders, and the buffers in which they encode rows.
A model that had written none of Freshet read those changes, recorded what clients sent and got back while nodes failed, and checked the record. Three runs showed no loss and no wrong answer, and [a fourth gave no usable verdict](#a-fourth-run-failed-the-checker). It found one slowdown, [1170](bugs/1170-refusals-come-one-at-a-time.md).
The recorder uses only the `freshet` program and the public Go client. It is not in this repository: [the audit](../audit/README.md) is the check that is kept.

## The promises, and how each was checked

| promise | check, of every row of every call |
|---|---|
| An acknowledged publish is kept. | No later read of the origin lacks it. |
| A host serves only what was published, and "not found" is true as of its version. | The answer's hash and version are a publish's, and that was sent before the answer came. |
| No late or repeated publish overwrites a newer one. | Versions follow each writer's order and real time. A publish that has failed never lands over a later one. |
| On one host a version never goes backward. | Each answer is compared with all that had ended before it began. |
| No 10 s exceed a link's budget. | The kernel's counters are read every 50 ms, with Ethernet headers added. |
| No answer is staler than the bound. | It lacks no publish that was acknowledged more than 30 s before. |
| Hosts converge, and deleted rows stay deleted. | At the end all rows of every node equal the origin's. |
| A reader never mixes releases, and nobody serves part of a first load. | The releases have different values. Hosts are asked for the new one while it loads. |
| `release create` respects `origin.capacity`. | It must refuse at 1.7 times the model's size, and succeed once that is raised. |
| A rollback restores rows bit for bit, and shuts the old trainers out. | All rows are compared with the record as of that moment. Nothing that the old trainers send afterwards is acknowledged or seen. |
| A rescue brings back what the regions had. | No row is older than the backup, or than anything that a relay or host had served. |

## What was played

Six origin nodes with 12 groups, two regions of two relays, and two plain hosts shared four cores, under TLS, with folders in memory and 40 ms each way between sites.
Twelve trainers offered 45,000 rows of 256 bytes a second, which kept 3.8 of the cores busy before any fault. One table was rounded and one exact. Trainers cleared their buffers as soon as `Submit` returned, and three of them gave up after 0.05 to 1.5 s.
To starve a node, it was stopped for 70 to 90% of each 100 ms. The steps followed each other with no wait for a recovery:

1. Two origin nodes were starved, batches tripled, trainers raced for rows, and a host and a relay were killed.
2. Two origin nodes were paused together for 22 s, and a host for longer than the bound. Then group 0's leader was killed.
3. A rollback ran beside a starved origin node. Another, and a relay, were killed as soon as a trainer had been shut out.
4. A release was loaded and promoted while group 0's leader was starved, a relay was killed, and a host and an origin node lost their folders.
5. The origin was backed up under load, killed, put on the backup, overridden, salvaged and reopened.
6. A region was cut off past the bound. An origin node and a relay were starved, one origin node was unplugged and killed, another restarted, and all trainers reopened.

| commit | rows acknowledged | rows answered | leaderships | times that a node shed groups | most open calls of a trainer | fullest window | breaches |
|---|---|---|---|---|---|---|---|
| `8131aaab` | 7.4 million | 13.4 million | 110 | 14 | 611 | 85% | 0 |
| `0cc0135b` | 8.1 million | 13.8 million | 98 | 17 | 605 | 84% | 0 |
| `da31f80e` | 9.9 million | 13.5 million | 100 | 15 | 313 | 88% | 0 |

The rows acknowledged include the 350,000 or so that each run's rollback and rescue rewrote. In each run about 2 million rows' publishes failed, and up to 935,000 rows' lookups, most of those after the rescue and in the cut.
In the first two, bug 1170 kept nine of the trainers busy with refused calls through steps 4 and 5. In later runs they were stopped after the rollback, as the manual says.
A shorter run of steps 4 and 5 with no other faults had no breach either. Two more ended early on the recorder's own mistakes, and gave no verdict.

## Does the checker catch errors?

A build with the mutants `host-answers-while-restoring` and `host-doubles-its-bound` gave 2,979 answers that went backward, and 356,999 that were stale.
Each run also plants 17 false entries in its own record. Each of the three runs above missed one:

- Extra bytes were added to a window that had room for them, so that was no breach. The plant now takes the fullest window 0.1% over.
- An "older" value for the rollback was the right one, since its group had been paused. The plant now takes one that had been replaced.
- **A true value under a wrong version passed, and that was the checker's fault.** It allowed a rescued value under any version. It now asks for one above all from before the rescue. The three records were not kept, so they were judged only by the looser rule.

## A fourth run failed the checker

That was `23e3ebbf`, with the programs of `da31f80e`, on a machine that had lost a fifth of its time to theft. It reported 896 calls of trainers that should have been shut out, 416,695 unpublished answers and 2,401 rows that the rescue had got wrong.

The likely cause is the checker. Some trainers from before the rollback missed the recorder's signal to stop, and went on to the new release when it was promoted. A rollback shuts writers out only of its own release.
But the checker took all their later calls out of the record, so their rows seemed to come from nowhere. The three calls that it printed came a second after the promotion, and the six rows are of the new release. No other check failed.
The record was not kept, so the rest could not be judged again. The checker now shuts them out of that release only, and keeps the record of a run that fails.

## Not covered

- Folders were in memory and no unsynced write was dropped, so nothing here shows that two nodes have *synced* a publish.
- Appends were not measured, and at this rate few can have been near the new 8 MB. No window came within 10% of the budget.
- More than six origin nodes, shards, a mesh, dense layers, expiry, guards, flipped bits, wrong clocks, upgrades, and the Python and C clients.
- The hashes are of the bytes that `Publisher.Round` returned, so rounding itself is not checked. A rollback's and a rescue's deletes are checked without their versions.
- Latency and availability were recorded, but held to no limit.

## On the final code

The same five minutes were played once on `19f206ea`, on six cores, with the mended checker. There was no breach, and every planted entry was caught.
