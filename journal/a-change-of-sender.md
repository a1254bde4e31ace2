# What a change of sender costs

**Problem.** `lost-relay` and `uneven-mesh` leave a region exactly one link's budget through a change of sender, and its hosts refused.
We blamed the rows that then cross without bases. So we logged, for every feed and half minute, its age, its backlog, and the rows sent with and without a base.

**That guess was mostly wrong.** When the relay was lost, its sibling sent about 560 rows raw to the region that we followed, under half a minute of the link. The time went elsewhere:

1. **A relay dated every row from its own frontier.** On a full link that is nearly a target old, so each row was due as it arrived, and the second hop was
   first in, first out. Its queue was added to the frontier's age: 600 s became 728. That looked like a slow link, so partitions were diverted to links that were
   just as full, and those moves caused the refusals. But a receiver that holds a version lacks nothing before it. A row is now dated from there, so hot rows give way to cold ones.
2. **A returning relay took its share back as soon as it heard the origin.** While it drew level, its sibling did all the work on half the budget. It now waits until it imports.
3. **A partition that has moved had only an equal share.** Its whole backlog is raw and due at once: 2,000 rows at 240 a minute, with 3 minutes to the bound.
   Now a partition's turns come twice as often for each 25 s that it is late, up to 64 times ([queue.go](../internal/feeding/mux/queue.go)).
   Strict oldest-first was not built: in a recovery it would push the partitions that had finished back past the bound.
4. **The origin dropped a cut region's feed just before that region came back to it,** because the region's first word is that another feeds it. It now waits 6 s.
   This one we found by reading, and did not measure alone.

**Measured** at 64 MB, where headers weigh more than at the scenarios' own sizes. One run each. The stalest row, and the most hosts of 16 that refused at once:

| | `lost-relay`: the cut | the return | `uneven-mesh` |
|---|---|---|---|
| before | 868 s; 4 | 875 s; 4 | not run |
| with 1 | 635 s; 0 | 869 s; some † | 877 s; 6 † |
| **with 1 to 3** | 661 s; 0 | 653 s; 0 | 730 s; 0 † |
| **with all, at the scenario's own size** | 634 s; 0, for both | | 714 s; 0 |

† The lab's trainer fell behind late in that run, which fails it. At 256 MB, `lost-relay` was too much for seven cores from the start.

**Not kept.** `uneven-mesh` puts 8 partitions on one relay's share and 4 on another's. We wrote a plan of detours by load, but with 3 the scenario passed without it, so it was never run.

## A straggler behind a shared egress

After `chaos`, 22 partitions were within 700 s while two held every shard out until the run ended. Each had a connection to itself, where 3 cannot help, and one region's backlog must
not take another's share. But a partition that leaves the origin only once is every region's. So that one alone also claims more of the budget, up to eight times.
At 128 MB all hosts were then ready 6 minutes after the last of 193 faults. The lab's trainer fell 3.7 s behind in that run, which fails it. On a quiet machine it passed, with 6.7 minutes.

## "A block does not match the rows held"

An audit saw this 30 to 54 times a run. In 300 seeds the simulation gave it 35 times, and noted what was odd about each session.

- **33: the sender was behind its receiver,** as a neighbour is when it takes over from the origin. A comparison looks only above the receiver's frontier. So the sender went on to
  code rows against values that the receiver had long replaced, and to shorten keys without knowing all of the receiver's. It now trusts no base below that frontier until its own has passed it, and
  sends no row that the receiver has.
- **2: a second sender.** As a region's relays change places, the sibling may pass on a newer row after the comparison.

The same 300 seeds, with other changes too, then gave it 5 times, all of the second kind. That race was [removed later](wrong-bases.md).
