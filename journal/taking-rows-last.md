# An overloaded origin takes rows last

**The problem.** With three origin nodes on one core and 300 trainers, the origin acknowledged 41,000 rows a second and hardly fed them. Rows got 36 s stale beside an idle link,
and status said that no group had a leader. Go shares a core equally among the goroutines that can run, and a feed's sender was one of 2,600.

| option | verdict |
|---|---|
| Hold trainers back while the feeds are late | Not built. A full link, a slow relay and an absent region make them late too, and must never slow a trainer. Each would need an excuse |
| The same, only while the process is short of CPU | Not built. Its own use does not show that when it shares a core, and the rule needs two thresholds |
| A semaphore of one turn for each core | Not enough, by reading: on one core nobody finds it taken, since its holder runs until it gives it back |
| **The same, and after each millisecond of work the holder yields and keeps the turn** | Chosen |

All the streams then count as one goroutine for each core, with a tenth of the usual time slice. Whatever else can run goes first, and what waits for a link cannot run.
There is no signal from the feeds, and nothing to tune. The price is that checkpoints, audits and a region's catch-up also go first on a full node.

Those who wait stand in one line for each model. A request whose stream has ended, or that has expired, is dropped before it is checked, and again before it is merged.

The node cannot keep a queue from forming in gRPC's buffers, where requests grow old and expire. That takes a window in the client.

**Turns do nothing where threads wait in the kernel's queue and not in Go's,** as when several busy processes share several cores. That is [bug 840](bugs/840-overload-on-shared-cores.md).

## Measured

One run each, on a busy virtual machine, with no violation. The earlier figures are of `cce6a6c3`, from other hours.

| 300 trainers offer 50,000 rows a second for 40 s, to three nodes on one core | acknowledged a second | stalest row served |
|---|---|---|
| before | 41,000 | 36 s, and growing |
| with turns and epochs, and the earlier client | 32,000 | 0.28 s |

The earlier rate left out most of the feeding. Publishes waited for up to 24 s, so some must have expired and been sent again.

| `origin-overload`, on six cores | sustained | `goodput_share` | worst delivery, s | recovered, s | kinds of critical warning |
|---|---|---|---|---|---|
| the reference, twice | 81,626; 31,245 | 0.09; 1.23 | 43; 57 | never; 0 | 5; 5 |
| with turns, epochs and an early form of the publishers' queues | 57,694 | 1.26 | 1.3 | 0 | **1** |

A share over 1 is possible because a backlog comes in larger batches. The machine's speed also drifts.

**The run still fails,** on one `no_leader`. No node was found sick and no leader was lost, but a node handed a group over twice in the burst, because the same work had taken it 2.1 times as long as its peers on the same core.
Status probably saw one of those handovers. That is not proved. Shedding among busy nodes has since been made stricter, and the scenario has not been run again.
