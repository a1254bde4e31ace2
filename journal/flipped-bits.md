# A checksum for each row, and a ceiling for each copy

**The problem.** A review flipped a high bit of one version in a relay's memory. Hosts served that version, no later write could replace it, and `verify` passed.
Rows merge by highest version, so the wrong one won everywhere. We reproduced it by writing to `/proc/PID/mem`. The same tests showed that a flipped key
made a host answer "not found", and that an origin node's flipped version reached the hosts.

## What finds it

| option | finds | misses |
|---|---|---|
| Let the audit overwrite a version that is too high | any flip, within the hour | It is served and spread meanwhile, and mending it takes a host backward. |
| A ceiling: no row may be above what came from upstream | high bits, at once and for nothing | Values, keys, bits that flip down, and bits that flip up but stay below the ceiling. Bit 30 is only 18 minutes, so the ceiling soon passes such a row if nobody reads it. |
| A checksum for each row | any flip in the store, at once | A flip before the checksum is made, or a checkpoint that has one under good checksums. |
| **All three** | | |

The checksum is the root fix. The other two are a few lines each, and cover what it cannot. The ceiling follows the rows that senders pass, so a flip on the way raises it too.
Marks correct that: what a copy held at some time cannot be above a later mark. We first meant to make the ceiling from marks alone, but rows arrive ahead of the marks that cover them.

| `BenchmarkLookup`, 256-byte rows, best of 60 on a loaded machine | in the cache | 4 million rows | bytes a row |
|---|---|---|---|
| no checksum | 81 ns | 195 ns | 281.8 |
| **32 bits of xxh3** | 102 ns | 222 ns | 285.8 |
| CRC-32C | 113 ns | 256 ns | 285.8 |

We guessed that the CRC instruction would win. For rows this short it is one chain of dependent steps. A host spends about 625 ns on a row in all, so we put the checksum at about 4%. [A whole lookup lost more](#what-it-cost).
A write pays twice, since the row that it replaces is checked too: a flipped version would otherwise become a floor, and let a frontier pass a change that was never sent.
By arithmetic, a host's memory goes from 1.14 to just over 1.15 times its rows. Sixteen bits would have kept it under, and let one flip in 65,536 through. We chose the promise.

## What it cost

`5d53c00` and `26f5195` took turns on a machine of 32 cores, three times each, with exact rows and TLS.
The ports' new limits and the coder for rounded rows also came between the two, so this is the cost of all of them.

| | before, each run | after | ratio of medians |
|---|---|---|---|
| `direct`: mean staleness, s | 22.3, 22.4, 22.5 | 22.4, 22.3, 22.4 | 1.00 |
| origin CPU for each row, µs | 71.9, 70.9, 79.6 | 73.0, 76.2, 79.9 | 1.06, within the noise |
| cores for each relay | 0.215, 0.213, 0.239 | 0.216, 0.220, 0.231 | 1.03, within the noise |
| cores for each host | 0.325, 0.318, 0.360 | 0.308, 0.316, 0.335 | 0.97, within the noise |
| hosts' memory over rows | 1.682, 1.679, 1.681 | 1.711, 1.713, 1.709 | 1.02 |
| a shard of 1 GB, idle: memory over rows | 1.137, 1.137, 1.137 | 1.154, 1.155, 1.154 | 1.015 |
| lookups of 100, 256 MB: million rows for each CPU second | 0.95, 0.56, 1.06 | 0.63, 0.87, 0.72 | 0.76 |
| the same over Redis's | 0.94, 1.05, 1.00 | 0.97, 0.89, 0.73 | 0.89; **0.85** over all nine rounds |
| lookups of 5,000, over Redis's | 2.16, 1.91, 1.83 | 1.90, 1.80, 1.90 | 0.99; 0.94 over all nine rounds |

    freshet-lab run direct --size 128MB --speed 20 --warm-up 20m --measure 15m
    freshet-lab serve --parts cost --size 256MB --rounds 3 --length 2s

A run's figure for lookups is the median of its three rounds. The machine lost time to other tenants in the second run before and the first run after,
so the ratio to Redis, which takes turns on the same cores, is the one to read. Our own time limit cut short the runs with a shard of 1 GB.
Their rounds of 100 that ended gave 1.34, 1.38, 1.40 and 1.49 times Redis before, and 1.11, 1.20 and 1.27 after, which is 0.86.

**So a host serves about 15% fewer rows for each CPU second in batches of 100, and not 4%.** Large batches lose about what the checksum explains.
The rest seems to be paid for each call, which points to the ports' limits. We have not profiled it.

## What mends it

| option | |
|---|---|
| Correct the bit from a CRC's syndrome | No network. But only for one bit, so another way is needed as well. |
| Ask the sender for that one row | The cheapest. But the key may be what flipped, and every feed would need to know of a hole below the frontier. |
| Throw the partition away | Simple. A relay whose sibling is down would fetch it all over the link. |
| **Discard the row, and set the frontier to zero** | The copy is then like one part way through its first load, which every rule already handles. One comparison finds what is missing. |

The price is that a host refuses the whole partition for one comparison, and not only the row.

An origin node has no sender. Giving up its seat, as an outvoted member does, would stop the group if another member were down, and lose it if all three had a flip.
So it loads its own checkpoint and replays its log. Those are sound, because a checkpoint that meets a damaged row is not written.
The group's latest version is kept twice, since a flip in that would be stamped on every later row.
So is each copy's ceiling. The audit raised one by a bit just before an election, and the origin then took that relay for one that held lost publishes, and left its region unfed.

## Not covered

This left out the [index](bugs/64-flipped-index.md), [frontiers and marks](bugs/66-flipped-frontier.md), and [rows on their way](bugs/63-flips-on-the-way.md) or [on a disk](bugs/65-wrong-rows-under-good-checksums.md). Each has since been given a check.
