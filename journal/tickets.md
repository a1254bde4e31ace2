# Writers that share a row are ordered by tickets

**Problem.** [The rule for late writes](late-writes.md) had been patched five times, with yields, reservations, turns, rewrites and pipelines. Models that tested `4783cbfe` still found that one kill lost a successor's rows ([1201](bugs/1201-killed-trainer-lands-over-its-successor.md), [1202](bugs/1202-killed-trainer-lands-over-a-standbys-mirror.md)), and that four trainers stopped a group with no fault at all ([1203](bugs/1203-trainers-that-share-rows-deadlock.md)). Three lesser bugs had the same root: a row's version says when a write landed, and not when its trainer lived.

**Decision.** The rule is replaced by Thomas's write rule, with stamps that the log issues only when writers meet. [Package `overtaking`](../internal/publishing/overtaking/judge.go) has the rule and its argument, and [`tickets.go`](../internal/publishing/ledger/tickets.go) the put-back. The reservations, rewrites and pipelines are deleted. `yield.go` stays only to replay old logs.

**The promise.** A write never lands over a write or comparison that began after its trainer last sent anything. Four things cannot be had beside it:

- The same from a live call's *first* sending. A stalled request looks like one that began later, so a paused trainer that wakes can still win.
- One message under contention, for the same reason.
- Every write being served. A far writer's hot row must lose, or the near writer must wait.
- No refusal ever of writers that share nothing, since the leader's memory is finite.

## Designs that lost

A model first tried these in a throw-away random model of one group, in which the tickets passed a million runs.

| design | why it lost |
|---|---|
| A stamp that the client holds already | It can predate a write that was acknowledged before the call began. It failed 20 runs of 64 |
| A fresh stamp for each call | It is right, but costs every writer a round trip, and leaves today's clients out |
| The row's version as its stamp, as before | A simple form failed 1,705 runs of 100,000, and still 20 of 2,634 once refusals named their rows |
| Fencing at an opening | It misses a successor that is at work already. It failed 20 runs of 64 |
| Leases, or waiting out silent writers | On paper: the successor waits for a lease or loses rows within it, and short ones stop trainers that pause |
| Ranks on the leader alone | On paper: a winner in flight may still fail, and its losers with it |
| Answering a beaten row with its ticket, or putting nothing back | A version then names two values, or is never reached. Each failed 20 runs of 63 |

## What building it changed

- **One lock is not enough for the put-back.** The first plan was two commits under one hold of a copy's lock. But a feed promises a region the frontier from before each change that it lacks. A host could then have said "not found" at the very version of the beaten write. So `CommitPairLocked` passes over that version. Reading the feeds' floors showed this, and no test had.
- **A beaten change that would leave its row as it is needs no put-back.** So in a rounded table an unchanged row keeps its version under contention too.
- **Only a request that gets its rank names its rows.** The model named every copy. A copy with a ticket was named at its claim, so naming it again only refuses more requests.
- **A ticket is used even if nothing has overtaken its copy.** That saves a search, and gives the simpler rule that whatever others wrote since the refusal stays.
- **A read waits for the queue, and logs nothing.** A sketch logged an entry for each read, which would have stopped exports from a group with a full disk.
- **Comparisons are spaced only for a request that has been shut out twice.** A killed trainer's requests arrive once, so they delay no successor.
- **A tie with the term's beginning is refused.** The old check let a request pass that was sent in the very millisecond in which a leader began. The new simulation lost a comparison that way, at seed 862.
- **The floor is an entry of its own,** proposed once a second. Riding on claims, it would never have ended the last ones.
- **The ranks are capped at 524,288 rows a group,** by letting the oldest tickets lapse. Refusing new claims at the cap was the first idea, but then one dead trainer's ticket would have stopped everybody else. Lapsing alone [collapsed under overload](bugs/1531-tickets-lapse-under-overload.md), so the leader now does both.

## Tests

[`internal/simulation/order`](../internal/simulation/order/doc.go) runs the real judge, entries and ledgers through kills, changes of leader, reloads from images that ran ahead, deletes and the capacity. Its checker searches for a legal order, and knows nothing of tickets. The archive `4783cbfe-yields` has yielded rows in its logs, and `yield_test.go` loads an image with them.

The audit's new scenario `killed-trainers` counted 281 breaches in 62 kills on `4783cbfe`, and none in 63 with tickets. The deadlock's load ran for 150 s six times of six, where it had stopped after 8 to 104 s.

Two checkers had to learn the put-back, and each first raised false alarms. The audit took a put-back for a value "served before it was sent", when a later write of the same bytes was acknowledged under its version. A tester's checker had to learn that a killed trainer's last copy can land, beaten, after its successor's whole call, and that one with the successor's very bytes takes its own version.

## Costs

- The Raft protocol is 8, and an origin's folder has format 9. There are three new kinds of entry, and images have the ranks.
- Writers that share no row pay one more counter for each request. While claims exist, each member looks every row up in a map.
- A contested request's keys are logged twice. A put-back crosses the links, as the write would have.
- A comparison refuses, once, the requests for its table that are on their way.
- `OpenWriter`, and a plain `Publish` that is refused as overtaken, answer 4 ms later.
- A row's version may be that of a put-back, which no publish has returned.

## Measured

`4783cbfe` and `49730939` ran in turns on a machine of 32 cores that did nothing else. Each run was the lab's `crowd`, in which no writers share a row, and then `BenchmarkEightWriters` with 3,000 batches of 500 rows. Every `crowd` passed at 765,000 rows a second, with no violation. The later commit also has that day's other fixes.

| seed | commit | origin, µs a row | relay, µs a row | p99, ms | eight writers on shared rows, µs a batch | on their own rows | stolen, s |
|---|---|---|---|---|---|---|---|
| 110101 | `4783cbfe` | 10.97 | 1.03 | 94 | 703 | 610 | 2.1 |
| | `49730939` | 10.61 | 1.01 | 78 | 717 | 605 | 12.3 |
| 110102 | `4783cbfe` | 10.10 | 0.94 | 80 | 669 | 615 | 2.0 |
| | `49730939` | 10.86 | 1.02 | 82 | 712 | 608 | 12.3 |
| 110103 | `4783cbfe` | 10.29 | 0.94 | 77 | 725 | 584 | 1.6 |
| | `49730939` | 9.83 | 0.92 | 77 | 648 | 648 | 1.5 |

No difference is larger than the spread of the runs. So writers that share nothing pay nothing that we can measure, and tickets are no faster than the old rule while that does not deadlock. The benchmark checks only that each publish succeeds, and lasts two seconds.
