# A relay whose machine is robbed

## The problem

A virtual machine's host may take 30 to 65% of its time, for tens of seconds. A relay on such a machine kept its imports, and took its shard past the bound ([bug 1041](bugs/1041-starved-relay-holds-its-shard-back.md)).

We first starved a relay with a quota of half the CPU that it needed. It was found sick in 6 s, so that was not the fault.
A quota makes threads wait for a core, which a relay measures. Stolen time does not: the threads seem to run. The judge saw two relays that each waited a little, and took the slow one to be only busy.
Given longer, older rules did find it, but by then its sockets held seconds of rows, and its sessions had left the log.

## The rig

It was a copy of `bench/shard`, with 24 partitions, a million rows, one plain host, a target of 15 s and `feeds.memory: proportional`.
Each relay had one core and four threads, and used about half of that core. To rob one, the rig stopped it for 80% of every 30 ms, which left it about 0.55 of the CPU that it needed.
It wrote that time into a file that the relay saw as `/proc/stat`. Staleness is the mean over the 24 rows that every commit rewrites.
The rig is not in the repository. The machine was shared, and the CPU for the same work varied from 0.45 to 0.8 of a core, so only large differences mean anything. No run had a wrong row.

## The rules

| rule | why |
|---|---|
| **The import moves** if a relay is behind, and theft leaves its sibling 1.6 times its CPU ([`theft.go`](../internal/feeding/health/theft.go)). | Importing everything cost 1.6 times as much as importing half, so the sibling can do no worse. Theft follows the work much less than a wait for a core does. |
| **The relay says itself that it is behind.** | Its sender learns that only once 2 s of rows are in the sockets. Those are thrown away at the move, and cross again without bases. |
| **The verdict lasts as long as the theft,** until the sibling's lead is under 1.3, and for a back-off after that. | Without its work, a robbed relay looks well. |
| **Between two robbed relays, lateness is no evidence.** Nor is a robbed relay a witness against one whose rows wait for its cores. | Late echoes were read as a cut, and all the work went to one robbed relay. |
| **A relay takes no import back while it lags behind its sibling** ([`takeover.go`](../internal/feeding/importer/takeover.go)). | See the run below. |
| **Imported rows leave a core free, and queue last** ([`imports.go`](../internal/network/link/imports.go)). | A dozen importing connections outweighed the one to a host. The rule asks nothing of receivers, so a slow host cannot slow the relay. |

## What each gained

One relay is robbed for 21 s, at 170,000 rows a second. Each line is one run, and they were made back to back.

| | the host's mean staleness in s: during | in the 6 s after | sessions that left the log |
|---|---|---|---|
| no theft | 0.04 | | 0 |
| `4cdef8e7`, before these rules. The import moved only near the end | 0.78 | 0.46 | 12 |
| the first three rules. It moved after about 3 s | 0.082 | 0.046 | 0 |
| those, and a free core | 0.064 | 0.044 | 0 |

At 220,000 rows a second, the move on the sender's evidence alone came after 8 to 10 s. It gave 0.45 and 1.3 s in two runs, against 0.6 and 1.5 for the old program, which shows no gain. So the gain is in moving early.
The free core alone gave 2.2 s there, and no move. It cut the sessions that left the log from 121 to 28, in runs whose link had an unreal budget (see below).

When both relays are robbed, nothing can move. Here they had quotas of 0.5 and 0.7 of what they needed, for 21 s at 150,000 rows a second, and each was told that half of its time was stolen. There were two runs of each.

| | during | after | the host's sessions that left the log, of 24 |
|---|---|---|---|
| imports may take every core | 6.6, 5.7 | 7.4, 5.3 | 24, 23 |
| **they leave one free** | 3.2, 4.0 | 5.4, 1.9 | 0, 12 |
| a sibling's rows leave it free too (6535bdd8) | 5.7, 8.8 | 5.5, 6.9 | 18, 0 |

In the first run with a free core, a verdict did move the import. We did not find out which.
The rule for two robbed relays comes from four runs in which both were stopped by turns. The two without a free core moved the import, and in one of them the host was still 14 s stale after the theft.
The rig showed no gain from that rule beside the free core: the host had 5.2 and 3.7 s with it, and 1.1 and 3.1 without, and the CPU for the same work was a tenth dearer. The rule about lagging was tested only in the simulation.

## What failed

- *Having imports also make way for a sibling's rows* (c2704360). The sibling's receipts wait behind those rows, so fewer sessions left the log: 20, against 49.
  But the host was 3.0 s stale, against 0.56. The relay spent its CPU on its own copy of partitions that no host took from it.
- *A link of 100 Gbit/s in the rig.* The judge loads an idle sibling with padding at the budget's rate, which filled the sibling's core, and so made it no witness. The rig then got 400 Mbit/s. Theft now needs no such comparison.

## On 96 relays

A run of 23 million rows a second had the move on the sender's evidence, and the free core. It lacked the other rules.

- Senders gave verdicts of theft against 14 relays. Of the 11 pairs of relays in which one refused, 9 had some verdict, and each of the five that we looked at had a relay that lost 30 to 60% of its time.
- Relays began a feed again 750 times, because "another sender has changed rows". The largest bursts followed the return of an import, or a verdict against the relay that was standing in.
  A session that has once caught up counted as caught up for ever. So a relay took the import while its sibling still had tens of seconds of rows for it.
  Each of those ended its session with the origin, three times a second, and the partition got no new rows until the last had come. The fourth and fifth rules come from this.
- In two profiles, imports took 30% of a relay's process, and checkpoints 13%. So standing in costs less there than the rig's 1.6 times, and losing the import relieves a robbed relay by little.
- A relay's redo log stopped 767 times, on healthy machines too. A partition of that size may gather 4 MB, which is about a second, and all logs wait for the slowest sync of a round. We think that is why, and did not check.

## The second run on 96 relays

`1ed9a8c0` had all the rules. Its origin nodes logged "a relay is sick" 7,134 times, against 38 before, and we first took that for flapping.
But a relay's own word reaches every sender, and about 120 of them log each verdict. There were about 106 moves in eight minutes, in 45 of the 48 pairs, and at most six in one. A verdict's median length was 32 s.

**The moves helped, so the rules stay.** Both regions have the same origin, which was itself late in both runs. So we took, for each second of the load, how much older a host's frontier was than that of its twin in the other region, or zero.
Shard 0 is left out, since it had the planned fault and more hosts. These are two runs on different machines, and their seconds are far from independent.

| the time stolen from the shard's worse relay, in the last 10 s | first run: seconds of hosts | mean, and 90th percentile, in s | second run: seconds of hosts | mean, and 90th percentile, in s |
|---|---|---|---|---|
| under 15% | 6,947 | 1.2, 2.8 | 4,498 | 1.4, 3.6 |
| 15 to 30% | 1,421 | 4.2, 16 | 2,654 | 1.9, 5.9 |
| 30 to 45% | 533 | 5.3, 17 | 1,182 | 2.0, 5.6 |
| more | 299 | 11.1, 44 | 866 | 1.9, 7.0 |

**The returns did harm.** Hosts' sessions began with a comparison 722 times, against 110, and 612 of those followed the end of a verdict. That is [bug 1150](bugs/1150-hosts-compare-when-an-import-returns.md).
Three of the four hosts that refused were in the one shard that has four hosts, and had been falling behind since such a return. That move had been needless: the relay had a third of its time to spare. [Bug 1151](bugs/1151-one-late-moment-moves-an-import.md) is one way to such a move.
The fourth host refused for a partition whose leader at the origin was slow, in a shard whose import moved too. We did not tell the two causes apart.

**Relays still began a feed again,** 829 times with the first load: 359 just after a move, 408 after a return, and 62 at other times.
A move usually costs one or two for each partition, for the rows that the old importer had yet to pass on. After some returns they went on for 4 to 8 s.
The rule about lagging allows 2.4 s, and compares frontiers, which show no lag while the origin's own stands still. And the relay was then busy with its hosts' comparisons. We did not find which of these counted most.

**A wrong guess:** that theft does not follow the work. It does in part, since only a core that has work can be robbed. One relay went from 34% to 6% when it lost its import, while its sibling went to 36%, and the import moved again after 10 s.

Neither fix has been run on separate machines.

## `sick-relay` failed on a stalling disk, and passed in memory

It was first played with `--size 32MB --regions 2 --shards 1 --seed 9501`, on three cores of a busy machine. The program lacked the rule about lagging, and the one about a robbed witness. No verdict was one of theft, and none named a sound relay.

| fault | rows that failed | changes of importer, of at most 4 |
|---|---|---|
| cut from its site; large packets; stutter | 0 | 2 each |
| slow card | 0 | **5** |
| loss | 0 | **7** |
| slow disk | **1.0 million** | **16** |

From just after the slow card's fault until the end, the machine's own disk kept stalling under other work. All four relays, in both regions, said that they took no rows until their folders could note them, and at last every host refused.
That is the likely cause, but it is not proved. The slow disk was then played alone, on `4cdef8e7` and with all these rules, side by side. Every host stayed ready in both, but both were stopped before their last checks.

It was then played once more, with the same flags and `--folders memory`, on three cores that were 52% busy. The program had all the rules, and the fixes of bugs 1150 and 1151.
It passed: no row failed, and each of the six faults changed the importer twice. That fits the disk as the cause, but both the disk and the program differ between the two runs.
One target was missed. While the relay lost large packets, status also named another node for 74% of the time, against 10%, [just as before these rules](bugs/267-verdicts-of-sickness.md).

## Moves among other faults

The audit was played against a copy of that program in which each relay, at random times, said for 5 to 14 s that it was robbed and behind. No CPU was really taken, and the copy is not in the repository.
`change-relays`, `together`, `falling-behind` and `audits` held, once each with seed 1150, through about 70 verdicts of theft. No lookup failed in the first two, which change relays, switch releases and roll back.

## What still stands in the way

1. **When both relays are starved, falling behind still costs more than keeping up.** A host's sessions left the log in some of those runs, and it then got almost no rows until the theft ended, perhaps because only one connection may catch up at a time.
   A fixed free core is weaker than holding the intake back until the senders are level. That needs a way to tell a late sender from a slow host, and was not built.
2. **Sessions still return to the log one at a time.**
3. **A theft of under three eighths moves nothing,** and neither does one that the kernel does not report. Moving only some partitions would help there.
4. **The new importer does not wait for the old one's last rows,** so each of them begins its feed again. A change of relays has [a handover](../internal/feeding/importer/handover.go) that avoids this, and a verdict has none.
5. **A robbed relay must still follow its sibling.** One that cannot goes stale and refuses, and its sibling pays for sending it raw rows.

## On a machine that is robbed itself

Later the machine that runs the tests began to lose a fifth of its time or more. `TestARelayThatHasBeenRepairedGetsItsWorkBack` then skipped itself in most tries, since a relay behind a wrong MTU was not found sick within a minute. It had passed an hour before.
Every relay in that test reads the same machine's stolen time, so they all count as robbed, and lateness then moves no work. That is read from the code, and was not shown by an experiment: the test also needs four cores, and was short of them.
That rule showed no gain by itself. Try taking it out first.
