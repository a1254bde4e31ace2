# Tries against the core, with slow nodes and shared rows

A model that wrote none of the code tested `c18d1f92` from outside, on three cores. It found no lost row and no wrong answer, and three lesser bugs.

## The record

Random clusters ran under load, faults and an operator's work. A checker that is not the audit's held what clients sent and got back to the promises.
It was taught the [rule for writers that share a row](../docs/guarantees.md#writers-that-share-a-row): a value may come back at v+1 only if the write at v is another writer's, overlapped the winner, landed second, and was never seen.
It caught 1,156 of 1,156 planted entries, of 29 sorts, in each of two real records. Four sorts are false put-backs.

Eleven runs had 1,072 faults. Among them were 249 killed trainers, 116 pauses, 74 slow disks, 70 kills, 61 times that nodes were kept far behind, 51 nodes short of CPU, 46 old or empty disks and 42 losses of power.
The operator made 29 rollbacks, 46 promotions, 14 drops, 9 replacements of relays, 8 changes of shards, 23 moves of seats and one rescue.

| what held | behind it |
|---|---|
| Published, never backward, fresh, and convergence | 4.9 million acknowledged rows, 124 million looked up, and 7,392 scans |
| The order of writers that share rows | 25,697 put-backs, and 3,558 batches over killed trainers' rows |
| Repeats, fencing and guards | 2,400 repeats, and 5,928 publishes that had to fail |
| Expiry and capacity | 34,736 expiries, and 198,014 refused ids |
| The budget | 109,022 overlapping windows, 896 of them over 90% full |

Two of the eleven failed, and neither by the product's fault. In one, a killed trainer's late write had its successor's bytes, and took a new version. The rule allows that, and the checker now does.
In the other, a change of relays did not end, on a link that our dense layers had overloaded.

Not covered: wall clocks and freezes, flipped memory, memory limits, mirrors, priorities and speed.

## Finds

The first and the third have a host whose card carries about half of its blocks. It lives on [rounds](rounds-in-place-of-backlogs.md), and serves, usually 10 to 20 s behind.

**1830. After SIGTERM, such a host is not ready until its card is mended.** We waited 70 to 180 s in four runs. Killed instead, it was ready within 75 s in five of five. `bbf1eae2` has the bug too.
Its rows must be verified. But `askToVerify` waits while the peer is `Gaining`, which any row keeps true. And a round takes every turn, so the sender would not answer.
We first blamed only the sender, and a patch to that changed nothing. Nor did one to the receiver alone. With both, the host was ready in 44 s.

**1831. A host says that the origin has lost publishes, and points to `freshet override`, though nothing is lost.** `noteFallenMarks` takes a later and lower mark for a restore. But a delayed ping makes a mark look older, so a sibling's earlier mark can look later.
The alarm comes if no new mark follows, as while the origin has no leader. One random run met it. With a delay of 2 s to one relay it showed in three runs of three, and without in none of three.

**1832. `freshet verify` does not end while such a host serves.** We waited 60 or 120 s in four runs, and it took 6 and 7 s with a fast card. `continueAudit` waits for the session to forward again. By the code, hourly audits wait too.

## Leads

- On such a card the lag sometimes rose to 50 or 60 s, where all rows cross in 10. One partition may be waiting too long for its round. Under a short bound the host would refuse.
- Such a host usually takes rounds from both relays, which probably doubles the bytes on a card that is already too thin.
- A host that is short of CPU, and not of network, should show 1830 and 1832 too.
- A session that waits for a place shows no sign of life if its model has only dense tables (`appendSignOfLife`).
