# Images, and fills that resume

**The problem.** A crashed host of 26 million rows was ready after 30 s. And a tester's fill of 51 MB through 16 Mbit/s never ended once it had been cut for 6 s, while a tenth of the rows were rewritten faster than the card carries their blocks.

## What a fill was paying for

| | before | now |
|---|---|---|
| the index | Rows come in order of key, so each stage crowded one end of a segment, which was rebuilt again and again | Each block says how many rows the table has, and a segment is laid out before its first key. The word counts only as far as the keys' spacing bears it out |
| the comparison | Both ends read each row again, to find that it had just been sent | None where the receiver had no row |
| the receiver, ns a row, with no network | 1,139 and the comparison | 780, of which 430 is the kernel clearing pages (`BenchmarkImage`, on busy cores) |

With rows [staged in one pass](a-row-in-one-pass.md), on quieter cores, the receiver took 240 to 400 ns. In real processes the relay's one goroutine is then the limit.
A fifth of it went to searching the backlog for every row, and a sixth to finding each row again for its second check. Both are gone.

An image is ordinary blocks of raw rows. A format of its own, by slot, would save the sender about 150 ns a row. But the receiver's last key would then say nothing of how far it had got, and it would need its own checksums, log records and forwarding.

**Resuming needs no state.** The receiver says up to which key it has rows. The rest is an image again, from any relay, and even after a clean restart. Images go first, so each session gains on the last.

## The tail

[It has since been built](a-fills-tail.md), with the backlog as its fallback.

The plan was to apply the log's tail beside the image, skipping the rows that have not come yet. Exact rows keep the link's code, in which no row can be skipped, and a card may be thinner than the blocks. So something must merge rows anyway, and the backlog stays.
The changes behind the image wait there, once for each row, and do not depend on the log: `TestAFillEndsThoughItLastsFiveTimesTheSpanOfTheLog`.

## Why the interrupted fill did not end

Images alone did not end it, in real runs. Each of these was found in turn:

1. A broken fill counted as over, so all partitions then began at once, from both relays.
2. The resumed session sent the rows above the host's ceiling. Those that had changed below it were found by the comparison, and so had no floor. The host now names the frontier at which its fill began.
3. An idle relay overtook the fill with a second session, which compared. The host then kept that one, and dropped the fill. A slow fill is now moved, and only if it is eight times slower than the idle relay was.
4. A partition that was filled forwards blocks, with 32 turns for each of a fill's. A fill now gets as many bytes as one such stream.
5. Blocks go ahead of a backlog and of a comparison. On a card that is thinner than the blocks, the backlog got a sixteenth and the comparison nothing. Such a session now [sends a round of raw rows](../internal/feeding/feed/outrun.go).

With all five the host is ready after 102 s, in one run. It has been sent 183 MB, since the partitions that were filled first go on taking blocks.

For the last, this is the host's greatest age in two simulated minutes, where one round takes 16 s (`TestAFillEndsOnACardThatIsThinnerThanTheBlocks`):

| | seconds |
|---|---|
| without rounds | 129, and rising |
| with rounds | 79: the other partition's blocks took the turns |
| with turns for them too | 34 |

## Against the targets

| | target | measured |
|---|---|---|
| `large`: a crashed host is ready after | 15 s | **Not run at its size.** With 8 of its 26 million rows, and all processes on four cores: 5.1 to 6.4 s in four runs. In proportion that is 17 to 21 s |
| `large`: rows stop at a relay's death for | 3 s | Not run at its size. [1.3 s](surveying-by-slot.md) with 8 million |
| `faults`: 19 crashed hosts are ready after | 60 s, at 960,000 rows a second | **Missed:** 62 s at 600,000, in one run on 32 cores that waited much for their machine. It was cut off before its last check |

**Next.** Play both on a quiet machine. An image is made by one goroutine for each connection, under the partition's write lock, and is copied four times on its way out. A host with a small heap spends an eighth of its time in the collector, on the frames' buffers.
