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

## Measured

The runs are under way.
