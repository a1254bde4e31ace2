# The last bytes

**Problem.** `direct` had stayed at 22.4 s through a round of changes. Is more to be had from a better order, or from fewer bytes?

## The order is spent

In the trial of [priority-index.md](priority-index.md), with 42,000 rows. The index trades staleness for error, so each option has one
score: mean × error^0.7, over the same for today's code on the same seeds. Lower is better. The first four rows have three seeds, the rest six.

| change | score |
|---|---|
| **1% more bytes** | **0.93** |
| true write rates; true read rates; both | 0.95; 1.00; 0.91 |
| deadlines at 99.5% of the target, not 97% | 1.00 |
| deadlines claim the link later | 1.00 |
| a row's write rate is also judged by three other regions' reads: as one count; as a class of its own | 0.98; 1.00 |
| 9 or 15 classes of step; windows of 64 or 200 events; three times more or less trust in a family | 1.00 |
| the index bent in five ways: the gap, the power of reads, the power of bytes, the drift's delay, the drift's gap | 1.00 to 1.06 |

So knowing every rate is worth as much as 1.3% of the bytes, and we found no way to learn more than a quarter of that.
That one assumes that reads follow writes, and needs another meter for each row. It was not kept.

**A wrong guess.** We took deadlines to eat most of the link. Moving them changes nothing: by then the index has sent most rows anyway.

## Where the bytes go

From counters added for two runs of `direct` at 256 MB with one region, and 141,000 rows of their blocks.

| bits for each row | spent | least | |
|---|---|---|---|
| value | 1,035.8 | 1,033 | a Gaussian of the row's own scale takes 1,028.4, and naming the scale 4.7 |
| key | 15.3 | 11.2 | its rank among the partition's rows |
| version | 8.7 | 8.4 | |
| rest of the block | 1.1 | | |
| frame and TLS record | 7.6 | | 45 bytes for 47 rows |
| progress | 1.8 | | |

Packet headers then take 4.4% of the link, bare acknowledgements 0.1%, and the budget's margin 0.6%.
We had suspected acknowledgements of the read reports, and were wrong.

Ranks would save 0.4%, but only while both ends have exactly the same keys, and real tables gain rows all the time. That leaves the frame.

## The size of a turn

Twice the rows in a turn halve its headers and take a bit off each key. But a row is chosen before its turn leaves and applied when all of it has arrived.
Turns were 6 KB on any link slower than 12 Mbit/s a connection. They are now the geometric mean of 10 bytes and what the connection
carries while its oldest row waits: 10 KB at 256 MB, and 14 KB at 512. A link that keeps up has bytes to spare, and stays at 6 KB.

One region, speed 20, minutes 20 to 40, old and new alternately on a quiet machine:

| seeds 1 to 3 | mean, 6 KB | mean, balanced | error ×1e-6, 6 KB | balanced |
|---|---|---|---|---|
| 256 MB | 22.07, 21.93, 22.15 | 21.83, 21.70, 21.94 | 72.2, 70.9, 72.1 | 71.5, 70.3, 71.4 |
| 512 MB | 24.20, 23.60, 22.92 | 22.92, 22.02, **23.90** | 76.1, 74.2, 72.7 | 72.7, 70.2, 75.1 |

That is 1% at 256 MB, in each pair. At 512 MB something larger was in the way: probably that [hosts fell behind](hosts-that-fell-behind.md), which was fixed afterwards.
