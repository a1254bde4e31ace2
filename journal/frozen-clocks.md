# A node that was frozen with its clock

## The problem

A hypervisor can stop a machine together with its boot clock. The node wakes with proofs of freshness that look young, and [serves rows that are past the bound](bugs/frozen-clock.md). A relay passes those proofs on.
We had [argued](half-checksums-and-frozen-clocks.md#a-machine-that-is-frozen-with-its-clock) that no fix was possible, since the lookup is the same with the freeze and without. It need not be: it can carry the caller's clock.

Wall clocks may still be wrong, and may be stepped. That must stay free, and a caller must not be able to harm others.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Marks carry the origin's wall time, and a host refuses if any wall clock says that the bound has passed | Minutes of skew become a lasting outage. |
| On a jump, make a round trip to a relay | One hypervisor may freeze a host and its relays, and they would vouch for each other. A round trip to the origin would let callers cause traffic between regions. |
| Keep one set of offsets that have been checked, for all callers | One caller that is an hour fast hides a freeze of an hour from every other. So the offset is kept for each connection, which also bounds it. |
| On a jump, drop all marks and ask for them again | A leader that has just restarted has no old marks, so a plain step would cost up to a target of refusals. |
| Add lost time to the process's clock, so that a freeze becomes a pause | One false reading would move every deadline and the sweep of tombstones. |
| **Measure lost time against the senders' boot clocks. Count a wall clock's jump as age until the origin's next mark** | Chosen: package `freeze`. Boot clocks are not stepped, so the measurement has no false alarms. Marks come twice a second anyway, so a suspicion sends nothing. |

## What we got wrong on the way

- Comparing each ping with the one before misses a freeze: the pings that have queued up are each only half a second apart. The range of an offset is only ever narrowed.
- A relay must tell its lost time to those that were frozen with it. If relays told each other everything, a correction could circle among three for ever. If they told only hosts, a sibling that cannot reach the origin served stale rows. So lost time is told only to later tiers.
- We forgot a sender's clock after six targets. A relay that was frozen for longer then looked new, and when it added its lost time back, its healthy hosts took that for their own loss. The simulation found it.
- The simulation also found that a thawed relay kept its lease on the region's budget, which its sibling had borrowed: together they might spend 1.45 of it. The leases now end when the freeze is found.
- The audit's `clocks` found a host that passed `/readyz` between two refusals. Reading the code gave two ways to that: a second step began readiness's 3 s of grace again, and a lookup counted an overdue jump twice.

## What it costs

- The comparison takes 4 ns of a lookup (`BenchmarkForCaller`), and the request is 9 bytes longer. A caller that sends no clock costs a reading of the host's own.
- About 20 bytes for each feed connection, and for each step of a wall clock.
- If a jump would take the rows past the bound, lookups wait for the next mark: about a second. A caller's jump delays only that connection, once. A step of the host's own clock delays all its lookups, once.
- If no mark comes, as in a cut, those lookups are refused until one does. A fast clock in a cut is the same, to the region, as having been frozen as a whole.
- If a sender restarts with a wall clock that has jumped, and no other contradicts it within 10 s, the node takes the jump for a freeze. Its region then refuses until it has new proofs. That happened three times in one run of the audit's `clocks`, which restarts the whole origin among 86 steps.
- A node that has lost more than a thousandth of the target closes its feed connections, and opens them again.

`tangle`, which steps the clocks of origin nodes, relays and hosts by hours, passed at 12 MB: no bystander missed a probe, and no node took itself to have been frozen.
`clock-step` passed at 16 MB, with one region.

## What is left

[A later try at breaking this](tries-against-restarts-clocks-and-budgets.md) found two wrong answers and three false alarms, and lists what their fixes leave.

- If every clock that a node can see has stopped with it, an hour looks like a second. A new caller whose clock is slow by as much as the freeze shows nothing either.
- An origin node's boot clock is the reference. If that is frozen, the marks that it made earlier look young to a region that still needs them. To correct it by the relays' clocks would let one region age another's proofs. [Each receiver's clock now counts for that receiver alone](marks-by-the-receivers-clock.md).
- Until a sender's clock shows the freeze, a relay believes in its lease, for at most its 2 s.

## Tests that were replaced

`TestAHostThatWasFrozenWithItsClockServesNothingPastTheBound` asked with no clock but the host's, which nothing can pass. Its lookup now has a new caller's clock.
`TestNodesThatWereFrozenWithTheirClocksServeNothingPastTheBound` freezes hosts and relays in eleven ways. The simulation's check of leases leaves out a thawed relay until that has found out.
