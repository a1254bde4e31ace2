# Where the time goes in `chaos`, and a host that hurries its frontier

**The problem.** On direct links `chaos` left 38 and 44% of lookups refused or late, and we had recorded up to 25% at `ae3c353`. We suspected the memory limit, or the fix for cold starts.

We found no regression. With the same seed, 48 MB and 199 faults each, `ae3c353` left 37.2% and `1b030ad`, applied to `3c49c23`, 38.8%. The 25% was taken at a larger size, where our run
of `ae3c353` was void for lack of CPU, so that figure is still unexplained. The lab never reaches the memory limit.

A build that logged each node's state once a second showed where the time goes. These are shares of the whole run, whose last fifth is quiet.

| | |
|---|---|
| A group has no leader, so its share of the links is idle. In the stretches that we read, two origin nodes were under faults at once | about a sixth of the time |
| A session is comparing, and sends no rows | 10% of sessions' time |
| A host is up, and past the bound | 24% of hosts' time |
| A host is up and fresh, but waits for its frontier to pass its start | 18% |

The links have no slack, and the faults last real seconds: at speed 10, a 15 s cut is half of the five minutes between the target and the bound. So the first three lines are
the price of the budget and of promise 1. The last is not. For most of the faults five or six of the eight relays had started within the last target, and so vouched for nothing.
The frontier was ten minutes old only because the sender leaves cold rows until their deadlines. It could send them all in about three.

| option | verdict |
|---|---|
| A relay or host hands its word to a sibling | A subtler rule under promise 2; see [restarting in turn](restarting-in-turn.md). Not built. |
| Hurry whenever a relay has started | Every rolling restart would cost the region its hot rows, with no lookup waiting. Not built. |
| Hurry whenever a host has started | The same for each of 500 hosts, which their relays restore in seconds. Not built. |
| **Hurry when a host is level with every relay that it reaches, and still not restored** | Chosen (cefe468). The sender gives the rows that are waiting seven eighths of the link, oldest first. No promise rests on it. |

| one run each | before | after |
|---|---|---|
| `restart-behind-relay`, 64 MB, two regions: the host is ready after | 523 s | 194 s |
| the same: mean staleness | 22.6 s | 23.4 s, and 30.5 for a minute or two |
| `chaos`, 48 MB: lookups refused or late | 38.8% | 31.2% |
| the same: all hosts are ready after the last fault | 639 s | 290 s |
| the same: hosts' time spent waiting for a frontier, and past the bound | 18%, 24% | 13%, 21% |

Runs with a second seed were void, since the machine lost half of its CPU. At its own 128 MB, with later changes too, `chaos` left 13% late or refused. A relay that has just started still takes a whole target to become ready, unless a host is waiting.
