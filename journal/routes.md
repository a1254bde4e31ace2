# Routes through other regions

One link cannot carry every change, but a region in a mesh of four has four. So each partition enters one
region from the origin and is passed on. Three things had to be decided: where it enters, what happens when
that fails, and how a region comes back.

## Where a partition enters

Every relay works out the same plan from the configuration, by placing partitions one at a time where they
add least to the sum of load²/budget. A controller that moves partitions by measured load was not built:
it would need a place to run and messages across the links, and could itself fail. Each relay
[goes round a slow link](slow-links.md) by itself.

The sum is over *shares* of links. "Partition modulo regions" looks even, but a leader may use only its
groups' share of a link and a relay only its own. With 24 partitions in 6 groups it would send each group
through two of four regions. The first search went in partition order and stuck in a local minimum, with 7
partitions on some links and 5 on others. Group by group it finds 6 on each link, 1 from each group and 3
from each relay. 1,024 partitions over 8 regions take 31 ms.

## Failing over and coming back

Each partition ranks the regions. The next in rank takes it from the origin after 1.5 s, the one after that
after 3 s, and so on, so that only one does. A relay's offer carries its hops and its frontier's age.

- **Ages are compared with each other, not with the target.** The first design let a region offer only
  while it was not behind. Then an overloaded or empty cluster has no offers, every region goes to the
  origin, and a shared egress must carry four copies just when it is shortest.
- **Two hops are not enough.** A region cut from the origin, in a partial mesh, may have only neighbours
  that are two hops out themselves. Routes may now be four hops long. Random cuts in `internal/feeding/route`'s tests
  found that three starve a region, and that two regions could take turns following each other for ever.
- **With a shared egress, a returning region catches up from its stand-ins** before it takes its partitions back.
- **A returning region waits 3 s for its planned source** (4ed9c79). Before that the logs showed it taking every
  partition from whichever neighbour connected first, at which the origin drops the bases that it has kept.

## Measured

The reference workload at 256 MB, one run to a machine of 8 cores, in model seconds. The mesh recoveries
had 5 minutes of warm-up.

| | target | seed 1 | seed 2 | seed 3 |
|---|---|---|---|---|
| `mesh`, speed 1, 80 ms, 3 minutes: mean, p99 | 2, 5 | 0.036, 0.56 | | |
| `direct`: mean | | 22.8 | 22.4 | 22.3 |
| `shared-egress`: mean | | 27.9 | 28.0 | 27.6 |
| the one over the other | 1.25 | 1.226 | 1.249 | 1.234 |
| `shared-egress-storm`: the others' rise; ready after | 10% | 4.9%; 405 | | |
| `storm` in a mesh: ready after (seed 2 with 80 ms) | 300 | 188 | 205 | |
| `cold-region` in a mesh: ready after (likewise) | 900 | 594 | 600 | |
| the others' rise in that `storm` | 10% | **850%** | **160%** | |
| the others' rise in that `cold-region` | 10% | **460%** | **96%** | |

**The last two rows miss:** see [losing a neighbour](losing-a-neighbour.md).

## A shared egress

It sits right on its target of 1.25 times `direct`. With a workload in which all regions read alike, it was 29.8 s against 27.4, or 1.09.
So about 15% is the cost of one order of rows for four regions' different lookups, which is the best that one copy can do. The other 9% is probably
four times the connections on one budget: more acknowledgements, and a longer wait for the end of each frame. Keeping relays' ages from the origin
gave 27.98 s against 22.36, or 1.251, from 1.257. A later build gave 28.24 against 22.60, or 1.250.
Passing on read reports a third as often was worse, at about 30 s.

Under `chaos` it did not recover in time, and the logs showed why it was worse than `direct`. The origin dropped a region's feed once that region
was fed by another, even when it was the only feed with bases. A restarted node invented feeds that its checkpoint lacked. And a returning region took
a partition back without catching up whenever the frontier was standing still. With those mended (ae05a8f), a waiting row cost 94 to 108 bytes
throughout, where it had cost up to 169, and a third of the lookups were served, not a fifth.

**It still failed.** All regions share one copy's delays, so too few lookups are served. And in the run that we traced, one partition had four times the usual
backlog when the others were done. It got an equal share however far behind it was, so its shard refused in every region until the run ended. [It now gets more](a-change-of-sender.md#a-straggler-behind-a-shared-egress).
