# `shared-egress-storm`, `long-cut` and `restart-behind-relay` miss their limits, and `cost` goes stale for 10 s

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** Once each in [the fault scenarios](../fault-scenarios-after-the-rebuild.md), and in every full [run of `cost`](../runs-of-cost.md).

**Cause.** Not traced.

**What was tried, and what is left.** `restart-behind-relay` was played again at the same size, on cores that were 46% busy. It was ready after 290 s, where 300 are allowed and the first run took 327.
Those differ by under 4 real seconds, and the first is still not traced.

[Later runs](../fault-scenarios-after-the-fixes.md) were of the same small size:

- `restart-behind-relay` took 390 and 327 s, on cores that were 88 and 82% busy. In the first its relay took as long, so the wait is for the frontier, and not for the host. That suggests that hurrying gains little on so thin a link, which was not measured.
- With images and the relays' log it passed once at that size, but only just: 298.8 s, on cores that were 29% busy. Nothing was changed that shortens the wait for the frontier, so expect it to fail again.
- Played once more, it passed with 290 s, and the relay itself took 295. The logs show that the relay had its job back after 4 real seconds, and that the host was filled in one.
  The link was full for the whole wait: 3.8 MB in 290 s. So the wait is the backlog of 18,000 rows over the five sixths of the link that a hurry takes, and the relay's restart adds nothing.
  `host-restart` is quicker because it warms up for 11 minutes, when the backlog is still growing. The whole link would take about 240 s, and would leave the serving hosts no hot rows, so we changed nothing.
- In `shared-egress-storm` the others' mean fell by 16%, where it had risen by as much. The cores grew quieter during that run, so the figure may follow their load.
  But the lab counted two dropouts of one host, whose log shows only one. A probe whose answer arrived just past the bound would explain it.
- `sick-relay` named a relay with a slow card for 88% of its fault, where 90% is asked. [A later run](267-verdicts-of-sickness.md) passed.

There was no time for `long-cut`, for any of these at its own size, or for a short twin. `long-cut` [once missed at 32 MB and passed at its own size](../bugs-found-by-the-lab.md), since part of the growth is fixed.
`cost` needs a whole machine. Its first audit is due 129 real seconds after the origin starts, which would fit the spell if loading takes 50. That was not checked.

**Test.** They have no expected failure.
