# Tries against a full origin, and patience in a crowd

A model that wrote none of it tested the fixes of bugs 1285, 1286, 1288 to 1291 and 1293 on the real programs. It found [slow failovers](bugs/1955-one-late-tick-slows-failovers.md) and [a node that was killed after it lost its disk](bugs/1956-emptied-node-says-that-it-has-room.md), and fixed both. [An import that stops halfway](bugs/1957-import-stops-halfway-for-memory.md) is open.

## What held

**The runbook's ways out.** One of three nodes had a limit of 300 MiB, which the kernel enforced. New ids of 1 KiB were published until it was full, at about 210 MiB. Each way was tried once, on crowded cores, and `freshet verify` passed after each.

| way out | new ids were taken after, s | every acknowledged row was read back |
|---|---|---|
| A higher limit | 2 | not checked |
| A restart with more memory | 3 | yes |
| The same on an empty folder | 1, which was bug 1956 | yes |
| `replace` | 10 | yes |
| `drain --with` | 26 | not checked |
| `rebalance` from three full nodes to six | 14 | not checked |
| `release abort` of the release that had filled it | 2 | yes |
| A `ttl` of 30 s | 21 | not checked |

**Stored folders.** Clusters of `4783cbfe` and `c18d1f92` were killed with eight segments in one log, and started on the new code. Then one node was killed twelve times as it started, and was restored from a backup of hard links. `reserved-room` was overwritten, deleted, and replaced by a folder. After each step all 60,000 ids had the right values.

**No false "full".** With the region's relays paused and every row being rewritten, no new id was refused at 100 MiB of rows under a limit of 300, nor at 500 under 800. At 150 under 300 they were, with or without the pause. There `c18d1f92`, as it reported its resident memory, was at 303 to 319 MiB.
A data folder in tmpfs, under a limit of 300 MiB, stopped the publishes on both the old code and the new.

**The audit,** with both fixes: `origin-chaos` and `full-disks` at seed 1955, and `elections` and `crash-loops` at 1956. All held, through 385 faults and 1.7 million acknowledged rows.

## The changed tests

- **The audit's and the lab's damage skips `reserved-room`.** That is right, and keeps them as strict. Nothing reads the file, and the lab draws by bytes, so most of its damage would otherwise fall there.
- **`TestAnOriginNodeWithAFullDiskExitsAndLosesNothing`** leaves that file out when it copies a folder to a disk of 2 MB. That is as strict: the node must still exit when that disk fills, and lose nothing.
- **`layering` exempts `os_reserve*.go`.** Those are the real folder's files, like the others on that list.
- **Five tests had not been seen to fail.** Each failed once its rule was taken out: the four that bug 1285 names, and `TestACrowdThatSlowsNoNodeDelaysNoElection`.
- **Failover in 3 s** had been eased to 9 s for 20 s after any crowd. It is now eased only while the cores are full, and that is a known issue.
- **The last 5% of the capacity** does stop a release that used to fit in it. It is refused in words that say what to do, and the changelog has the step. This was judged by reading.

## A checker that is out of date

Two random runs used a record checker that was written for `4783cbfe`. It reported over a thousand breaches in each, and its Python readers did not start, for a wrong path in the rig. The one that was traced is a put-back, which that checker predates, so those runs prove nothing either way.

## Leads

- [Bug 1880](bugs/1880-full-origin-takes-exempt-writes.md) is still open, and importing an export was seen to kill a full node.
- A new release that fills a node's memory stops the live trainer's new ids too. Only the capacity has a part for live releases.
- `freshet release create` seems to count all but a tenth of an origin node's memory as room, and a small node is full sooner than that.
- A leader that restarts while a full member is down does not know that it was full.
- The waits of elections on slow disks, the history's room, and the cost of smaller appends were only read.
