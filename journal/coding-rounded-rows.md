# Coding rounded rows

**Problem.** The [coder](delta-coding.md) sends the low bits of each weight that moved as they are. In a rounded row they are zeros, so rounding gained
little: a trial at a step of 2^-11 still gave a mean staleness of 21 s. The coder must find the grid by itself, since a client may ignore it, and rows of many grids wait in one backlog.

Unless said otherwise, figures are bytes for an fp16 row of 128 weights, in blocks of 50. They include 3.4 bytes of key, version and block. The steps are the
reference workload's when no row waits. *Entropy* is for the weights alone, and a coder that is told each row's deviation. `TestRoundedRowsComeCloseToTheirEntropy` prints such figures.

## One coder, or two

The multiples of a power of two that a format can hold are themselves a floating-point format, with larger subnormals. So a rounded row is rewritten in that format,
and goes through the coder that we had. A second coder for small integers would have needed its own heavy tails, sparse rows and assembly, and a special case for
bf16, whose large weights are further apart than the step. We did not build it, because the first left little to gain. We compared it with the best of four shapes and 64 scales for each row,
with nothing paid to name them, at 16 to 128 weights and steps of 2^-7 to 2^-11:

| steps | bits a row above that |
|---|---|
| reference | 5.5 to 6.8 |
| Adagrad on MovieTweetings, rates 0.005 and 0.05, up to 64 weights | 5.7 to 6.2 |
| heavy tails | 6.8 to 8.9 |
| one weight in 16 moves | at most 9.3 |

About five of those bits name the scale.

## Whose grid

| rows | ignore grids | the block's finest | each row's, always named | **each row's, named if its base has another** | entropy |
|---|---|---|---|---|---|
| all on 2^-9 | 69.8 | 28.4 | 28.4 | **28.4** | 24.2 |
| half on 2^-10 | 76.9 | 38.6 | 33.5 | **33.3** | 29.1 |
| the same, with one in 50 on 2^-14 and one exact | 78.2 | 78.2 | 36.1 | **35.8** | 31.6 |
| half on 2^-10, and a tenth have just changed | 79.9 | 39.3 | 33.7 | **33.7** | 29.3 |
| the third line, with 16 weights | 14.0 | 14.0 | 8.4 | **8.2** | 3.9 |
| no base, on 2^-9 | 225.9 | | | **133.8** | |

The two middle options were a few changed lines, and were not committed. Under `auto` most blocks mix two steps, so one grid for a block would cost 16%, and one exact row would undo it all.
A row's scale is named in the format's units and not the grid's, or an exact row would lie 15 octaves from the rest and widen that column for all.

A grid is used only if it clears 16 bits in the row. So a block of exact rows is the same bytes as before, but for a rare row that is on a grid by chance.

## While the grid changes

A base is rounded to the new grid. We guessed that this would do, and it did not when a step doubles: half of the bases then lie exactly between two values.
Each of those must go up or down, however little it moved, while the others stand still more often than usual. They now have odds of their own.

| | ignore grids | one distribution (186674c) | **midpoints apart** | entropy |
|---|---|---|---|---|
| 2^-10 to 2^-9 | 105.2 | 32.9 | **28.3** | 24.0 |
| exact to 2^-9 | 118.3 | 28.7 | **28.4** | 22.1 |
| the same in bf16 | 72.6 | 30.3 | **28.0** | 22.7 |
| 2^-9 to 2^-10 | 105.1 | 44.4 | **44.4** | 40.0 |
| 2^-7 to 2^-11 | 137.3 | 77.8 | **77.8** | 72.3 |

An exact base says how near each weight was to a boundary, which is worth 2 more bytes, once in a row's life. We left that.
A step that doubles costs no more than a steady one. A step that halves costs 6 bytes more than a steady 2^-10, once, since the receiver must learn a new bit of each weight.

## Where the bytes go

From counters added for two runs of `direct` at 256 MB and speed 1, with one region and TLS.

| bits a row | 2^-9, half the budget (full) | 2^-10, the whole budget (slack) |
|---|---|---|
| rows in a block | 192 | 84 |
| weights | 219.8 | 265.7 |
| scales, shapes and the coder's state | 5.6 | 5.9 |
| key | 13.0 | 14.4 |
| version | 3.3 | 0.6 |
| rest of the block and its message | 1.4 | 3.1 |
| progress | 1.6 | 5.6 |
| frame | 0.9 | 1.4 |

**A wrong guess.** We expected small blocks and their headers to dominate. But a header matters only when the link is full, and then blocks grow until they fill a turn.

That fails with many tables, since a turn has a block for each, of about 47 bytes with its message. So a session now names a table in full only once, and counts versions from its last frontier.
With 26 tables of 32 weights and ten rows in a block, a row fell from 10.65 to 9.49 bytes. The checksum keeps its 64 bits.

| not kept | gain | why not |
|---|---|---|
| Scales in half octaves | none at 128 weights; 0.09 bytes at 32 or 16 | One exact row in the block would need another case. |
| A key's prefix tells it only from the key before, and the receiver takes the first that matches | 1.0 bit a row, or 0.4% | A receiver would no longer notice that two rows match, and only the checksum would be left. |
| Remember which weights moved last time. They are near a boundary, and likely to move back. | not measured | Both ends would need the same extra bits for every weight, through failovers. It helps only hot rows, which are the cheap ones. |

## The size of a turn

On half the budget at 256 MB, a partition's turn of 6 KB comes round only every 3 s. We guessed that smaller turns would be fresher. They were not: they put 2% more
bytes into keys, versions and headers, and on a full link that costs more. These are single runs with `auto`, which chose 2^-9, at speed 1 with one region.
They show minutes 9 to 13, when both were still improving slowly.

| turn | mean s | worst s | `total_error` ×1e-6 | `weighted_error` ×1e-6 |
|---|---|---|---|---|
| **6 KB, as it was** | 1.02 | 227 | 35.4 | 105 |
| 2.5 KB | 1.23 | 135 | 38.2 | 132 |

## Speed

Nanoseconds for a row, as the best of nine runs taken alternately on a very busy machine. Differences under a tenth are noise.

| | encode | decode | `Measure` |
|---|---|---|---|
| exact, before | 659 | 537 | 60 |
| exact | 721 | 506 | 93 |
| rounded to 2^-9 | 796 | 626 | 183 |

The encoder judges whether steps are Gaussian from their mean size and mean square. A row in which a few weights moved by one unit would fail that test, and be priced under twelve models,
which takes three times as long. So the variance that rounding adds is taken off first.

## Older releases

A block without a rounded row has the old layout, and a test decodes blocks that 5d53c00 wrote. But a row can be on a grid by chance, and an older relay could never get past it.
So a receiver says in its subscription what it can decode, and a sender uses no more than that.
