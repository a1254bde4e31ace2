# The audit's `planted` failed with five origin nodes

**Fixed.** Found by a model that ran the whole audit, on seed 867224. The audit was wrong, and the manual lacked a fact.

**How it showed.** The false entry "budgets 3% lower" was missed, since no window was over 92% full.

**Cause.** That seed has five origin nodes and three groups, so two nodes feed nobody. Each sender keeps a floor of the budget, so that it can answer with no grant from the others.
The saved record agrees with `Share.of` to the tenth of a percent:

| bytes a second | by the formula | in the record |
|---|---|---|
| the budget | 75,000 | |
| less the margin, and 410 for each sender's unseen bytes | 72,577 | |
| each node that stands by | may send 3,629 | sent about 1,700 |
| the fullest window | 65,319 and those two: 91.6% | 91.6% |

**Fix.** The entry first leaves out each origin node that stands by, with the 4,000 bytes a second that it keeps. The others must then have filled over 97% of the rest, as before.
Where every node feeds, nothing has changed. `docs/configuration.md` now gives the floor.
The entry for `expired` needed a row with just two writes, which a long run may lack. It now chooses as the one for `absent` does.

**Rejected.** Three origin nodes for this scenario would have changed what the seed plays. A budget just under the fullest window would be caught even if the audit counted only half of the bytes.

**Test.** `TestALowerBudgetIsCaughtBesideOriginNodesThatStandBy`. It also shows that counters which are 1% short still fail the scenario, with three nodes or five. In the saved record, all 48 entries are now caught.
The seed was played twice more. On two cores of its own it passed, in 68 s. Before that, on two cores that also ran seven mutants, it missed this entry and the one for `failover`.
That run had under two thirds of the writes a second, and under a third of the sweeps.

**Cost.** None. The product is unchanged.
