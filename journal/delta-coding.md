# Coding a row against its base

Raw rows cannot hold the bound on one link, and each 1% of bytes is worth about 1.4 s of mean staleness.
On a slow link a block has about 50 rows and must decode by itself, so it cannot carry a table of frequencies.

## Three coders

Bytes for a value, in blocks of 50 rows. Synthetic rows have 128 weights; a step is given as a share of
a weight's size. *Mixed* has a step of its own for each row, like the reference workload. The Adagrad rows
have 64 weights, trained on MovieTweetings. Measured by `TestRivals` in ca9dfaf; 8082253 removes the losers.

- **XOR**: value XOR base, split into byte planes, then zstd.
- **Rice**: the difference of the ordered bit patterns, with a parameter for the row less the base's exponent.
- **Cells** (chosen): the step in value space, in cells of an eighth to a quarter of the row's scale, coded by tabled ANS with
  tables that both ends compute. The place within the cell goes as plain bits.

*Classes* is a yardstick: the ideal length, tables free, of coding each difference's bit length given the
base's exponent, as we first planned. *Entropy* is the limit for a coder that is told each row's scale.

| | raw | XOR | Rice | **cells** | classes | entropy |
|---|---|---|---|---|---|---|
| fp16 mixed | 256 | 170.4 | 134.2 | **130.4** | 138.6 | 129.6 |
| fp16 step 0.001 | 256 | 84.2 | 59.5 | **57.3** | 58.1 | 56.8 |
| fp16 step 0.03 | 256 | 171.4 | 138.6 | **134.9** | 136.6 | 134.4 |
| fp16 step 0.3 | 256 | 204.8 | 205.7 | **187.1** | 194.6 | 186.6 |
| fp16 heavy tails | 256 | 150.5 | 125.4 | **122.3** | 119.9 | |
| fp16, one weight in 16 moves | 256 | 29.3 | 43.6 | **14.8** | 13.7 | |
| fp16 Adagrad, rate 0.005 | 128 | 84.2 | 64.9 | **63.1** | 66.5 | |
| fp16 Adagrad, rate 0.05 | 128 | 100.1 | 93.6 | **86.7** | 91.7 | |
| bf16 mixed | 256 | 117.5 | 89.5 | **82.8** | 91.4 | 81.8 |
| bf16 Adagrad, rate 0.05 | 128 | 83.1 | 78.1 | **62.7** | 69.3 | |
| fp32 mixed | 512 | 373.8 | 345.4 | **338.4** | 347.3 | 337.6 |
| fp32 Adagrad, rate 0.05 | 256 | 211.5 | 207.2 | **190.7** | 197.3 | |
| int8 mixed | 136 | 71.8 | 54.9 | **45.4** | 59.2 | 39.8 and the grid |
| int8 Adagrad, rate 0.05 | 72 | 59.1 | 52.5 | **47.1** | 55.2 | |

Rice is much simpler, and 3% longer on the mixed rows: about 4 s of staleness. It falls further behind as
steps grow, because a weight that crosses zero passes thousands of bit patterns. Cells are within 0.7% of
the entropy on the mixed fp16 rows, and most of that names the row's scale. They lose to the yardstick where
all rows share one unusual distribution, which a free table learns and four fixed shapes do not.

## Keys and versions

A row with a base is named by the shortest prefix that tells its key from its neighbours, and prefixes are
sorted and sent as gaps. That is only safe if the sender knows all of the receiver's keys. A relay that was
fed by someone further ahead breaks that, and blocks then fail their checksum. So a feed sends whole keys
until its own frontier passes every unknown row that the opening comparison showed.

In the lab (`direct`, 128 MB, counters added for one run), with 46 rows a block and a steady backlog:

| bytes a row | values | key | version | rest of the block | total |
|---|---|---|---|---|---|
| lab | 131.9 | 1.8 | 1.4 | 0.2 | 135.3 |
| `BenchmarkBlocks`, fp16 mixed | 130.4 | | | | 133.8 |

A Gaussian estimate of the same lab rows' entropy was 130.7 to 131.7, and `Measure` averaged 134.5. The machine
was overloaded, and after stalls longer backlogs made larger steps: up to 152 bytes. A first load took
224 bytes a row, where raw takes 266.

## Speed

The aim was 400 MB/s of fp16 rows a core, each way. These are from `BenchmarkBlocks` on a shared AMD EPYC
machine, where the same binary's speed varied fourfold from minute to minute.

| fp16 mixed, MB/s | encode | decode |
|---|---|---|
| first version, plain Go | 114 | 131 |
| with assembly, the best spell seen (median of 40 runs) | 506 | 608 |
| with assembly, the better runs of a busy spell | 315-338 | 365-430 |
| rows without a base, not compressed | 2,000-3,000 | 3,300-4,500 |

So the aim was met only in the best spell, and should be measured again on a quiet machine. Other rows
are slower, as the next section shows. The plain Go that other processors use now runs at about a quarter of the assembly's speed.

- We guessed that plain Go would do. Its inner loops spilled registers and checked bounds at every weight.
- Tables of 1,024 states in place of 2,048 cost at most 0.03 bytes a row, and take half the cache.
- Reading a byte of every base before coding any gained 10-20%: they are rarely in the cache.
- Trying every shape in turn encoded heavy tails at half the speed of guessing one from the steps'
  mean size and mean square, for the same size within 0.2 bytes.

The tables are built with integers only. One test hashes the bits that every model writes; it passes with
assembly, without it (`-tags purego`), with `GOAMD64=v3`, and on arm64 under QEMU.

## Other rows

A row that did not look Gaussian used to be coded under one model after another, and the shortest kept. Now one pass prices it under twelve, from a table that
holds all twelve prices of a step side by side (8082bd3). int8 got assembly, and the lengths of sparse rows' lists became a column.

Medians of three runs, taken alternately on a host slower than that of the best spell above. Bytes include keys and versions.

| | bytes a row | encode, MB/s | decode, MB/s |
|---|---|---|---|
| fp16 mixed | 133.8 → 133.8 | 293 → 304 | 373 → 418 |
| fp16 heavy tails | 125.8 → 125.5 | 64 → 93 | 287 → 296 |
| fp16 sparse | 18.22 → 17.86 | 134 → 161 | 605 → 501 |
| fp32 mixed | 341.9 → 341.9 | 481 → 600 | 593 → 768 |
| fp32 heavy tails | 333.9 → 333.5 | 127 → 284 | 489 → 503 |
| int8 mixed | 48.82 → 48.80 | 42 → 94 | 78 → 187 |
| int8 heavy tails | 41.63 → 41.02 | 23 → 67 | 96 → 198 |
| int8 sparse | 13.17 → 12.81 | 37 → 80 | 128 → 247 |

So heavy tails and int8 are still far from 400 MB/s. Sparse rows are now 1.05 of the yardstick.

- The first prices made heavy rows 0.8 bytes longer. They missed that a narrower model has finer cells, so more of its steps fall outside the table.
  With a bit added for those, the choice is within 0.4 bytes of trying every shape and scale, on four weights of tail.
- Choosing the cheapest model for each row made small int8 steps longer, 12.98 bytes for 12.79: the columns that name the models grew. The plain Gaussian now has a start of 4 bits.
