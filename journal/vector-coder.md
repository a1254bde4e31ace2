# Coding rows with vectors

## The problem

Every relay and host decodes every row, and may spend 1.5 and 1.0 µs on it in all. Decoding a row of 128 fp16 weights took 500 to 600 ns at best, and encoding it 630 to 760.
A trial with a Huffman code in bit planes was 3.3 times as fast, for 5 to 11% more bytes. On a full link bytes are staleness, so the aim was that speed without those bytes.

**The result is half of that aim.** Rounded rows are 2.1 to 2.4 times as fast, and exact ones 1.5 to 1.8, for under 3 bytes a block. Bit planes are still nearly twice as fast, on the rows that they can take.

## What was kept

The model is unchanged: cells, offsets, grids, midpoints and lists of places ([delta-coding.md](delta-coding.md), [coding-rounded-rows.md](coding-rounded-rows.md)). It comes within 2 bytes of a row's entropy, and the estimators are fitted to it.
Relays log blocks as they arrive, so old blocks must decode. Exports and checkpoints' rows are not blocks.
The old coder of two states still codes the first hundred bytes of every block, and an old block is simply one that never goes on to lanes. So no code exists only for old data.

## Lanes for nothing

A vector needs many independent states, and an encoder must send each one's last value: 112 bytes for 64 lanes, which is 8% of a block of 50 rows at 2^-9.
But a lane's *first* state is free to carry anything. So once the two states have pushed enough bits, the encoder takes those bits back as the lanes' first states, and the decoder returns them.
What is left is a flag and a count, about 12 bits.

## Each change alone

Whole blocks of 50 rows of 128 fp16 weights, with keys, versions and checksums. Each figure is ns a row to encode/decode, the median of 61 passes.
All designs took turns in one process, on a Zen 5 whose other cores were busy. That makes every figure 1.4 to 1.8 times the best one, so read the ratios.

| design | commit | exact | 2^-11 | heavy tails, 2^-11 | sparse, 2^-11 |
|---|---|---|---|---|---|
| two states of tANS | `cb719857` | 1,429/1,009 | 1,600/1,052 | 2,799/947 | 1,284/540 |
| 32 lanes of tANS, by gathers |  | 1,161/778 | 1,394/906 | 2,560/810 | 1,465/601 |
| all other loops in AVX-512, and fewer passes |  | 1,019/631 | 995/665 | 1,949/637 | 1,024/404 |
| rounded rows as plain integers |  | 983/653 | 866/550 | 1,832/557 | 952/372 |
| the same with 64 lanes | | 1,013/605 | 908/555 | 1,812/552 | 966/393 |
| 64 lanes of rANS instead |  | 957/534 | 806/539 | 1,744/482 | 1,038/401 |
| **a cheaper search for the model** |  | **837/554** | **774/511** | **1,012/463** | **984/396** |
| bit planes instead |  | not taken | 432/271 | 585/375 | 358/237 |

| bytes a row | exact | 2^-11 | 2^-9 | 2^-7 | heavy tails | sparse |
|---|---|---|---|---|---|---|
| two states | 133.84 | 49.73 | 28.06 | 14.54 | 64.69 | 13.93 |
| **lanes** | 133.87 | 49.75 | 28.09 | 14.57 | 64.67 | 13.95 |
| bit planes | | 52.17 | 31.23 | 18.17 | 71.79 | 26.79 |

- **Bit planes lost on bytes.** They would save a host about 0.11 µs a row on a quiet core. But the fuller the link, the coarser the grid, and the more they waste: 25% at 2^-7.
- **tANS lost on gathers,** in a loop that was 40% of all decoding. With rANS a slot's symbol is a count of bits in a table of 128 bytes, which a permutation reads. Its decoding loop takes 43% of tANS's time.
  Its larger seed gives some of that back. tANS is still better at decoding int8, which has five contexts: by a tenth with AVX-512, and a quarter with AVX2.
- **32 lanes of rANS** decode large blocks 13 to 19% more slowly than 64, and blocks of five rows a tenth faster.
- Rice codes were not built. Their bytes had been computed, and were above those of bit planes except on heavy tails.

## Work that it was not tuned on

Tuning used the cases above, int8 and blocks of one row. These are medians again, from `BenchmarkSurvey`'s cases. The load changed between lines, so compare only within one.

| format × weights, steps, block | bytes before | after | ns before | AVX-512 | AVX2 |
|---|---|---|---|---|---|
| fp16 × 128, exact, 50 | 133.84 | 133.87 | 1,072/739 | 683/426 | 889/629 |
| fp16 × 128, 2^-9, 50 | 28.06 | 28.09 | 866/638 | 435/296 | 556/425 |
| fp16 × 128, 2^-11, 50 | 49.73 | 49.75 | 1,206/866 | 596/399 | 705/554 |
| fp16 × 128, 2^-7, 50 | 14.54 | 14.57 | 829/684 | 496/325 | 590/428 |
| fp16 × 128, drifting, 50 | 33.37 | 33.40 | 1,398/1,102 | 850/645 | 956/812 |
| fp16 × 128, heavy, 50 | 125.50 | 125.48 | 2,833/1,156 | 1,470/774 | 1,825/1,051 |
| fp16 × 128, heavy-2^-11, 50 | 64.69 | 64.67 | 2,913/1,078 | 1,071/499 | 1,364/646 |
| fp16 × 128, sparse, 50 | 17.86 | 17.88 | 1,574/531 | 1,153/421 | 1,298/503 |
| fp16 × 128, sparse-2^-11, 50 | 13.93 | 13.95 | 1,238/504 | 825/330 | 912/436 |
| fp16 × 128, 2^-11, 1 | 68.30 | 68.30 | 2,202/1,795 | 1,691/1,335 | 1,701/1,336 |
| fp16 × 128, 2^-11, 5 | 54.11 | 54.29 | 1,562/1,162 | 1,157/859 | 1,217/989 |
| fp16 × 128, 2^-11, 20 | 50.57 | 50.62 | 1,366/987 | 750/533 | 898/689 |
| fp16 × 128, 2^-11, 1000 | 48.81 | 48.82 | 1,491/1,068 | 706/412 | 896/612 |
| fp16 × 128, exact, 1000 | 132.95 | 132.95 | 1,260/860 | 807/439 | 1,044/678 |
| fp16 × 16, exact, 50 | 20.39 | 20.42 | 501/336 | 494/273 | 496/296 |
| fp16 × 16, 2^-11, 50 | 9.94 | 9.96 | 678/478 | 531/328 | 514/351 |
| fp16 × 101, 2^-11, 50 | 40.81 | 40.83 | 1,574/1,085 | 694/479 | 899/690 |
| fp16 × 1024, exact, 50 | 1046.20 | 1046.25 | 7,550/5,232 | 3,405/2,568 | 5,723/4,334 |
| fp16 × 1024, 2^-11, 50 | 375.54 | 375.58 | 6,038/3,937 | 2,237/1,613 | 3,802/2,830 |
| bf16 × 128, exact, 50 | 86.20 | 86.24 | 1,310/1,011 | 815/545 | 1,055/798 |
| bf16 × 128, 2^-11, 50 | 47.28 | 47.30 | 1,995/1,170 | 1,184/861 | 1,488/1,135 |
| fp32 × 128, exact, 50 | 341.85 | 341.88 | 1,331/964 | 903/556 | 1,102/779 |
| fp32 × 128, 2^-11, 50 | 49.74 | 49.76 | 1,658/1,172 | 918/598 | 1,071/758 |
| int8 × 128, exact, 50 | 48.80 | 48.84 | 2,111/1,613 | 1,078/779 | 1,266/1,081 |

Plain Go takes about six times as long as AVX-512.
Elsewhere, in ns for 128 weights on the same busy machine: rounding a packed row went from 302 to 133 (bf16: 637 to 142), finding its step from 304 to 82, and `Measure` from 277 to 161 (exact: 157 to 119).

## The limit, and what is left

By a rough count, decoding a rounded row is about 500 vector instructions: 60 ns at two or three a cycle. Hashing it takes about 30, and its seven columns about 35. So the floor is near 125 ns, and the best pass takes 250.

- The rest is the lanes' own latency, the block's first rows, and five calls a row, each with its own set-up.
- A block of one to five rows is mostly header and first rows, and gained only a quarter.
- A row of 16 weights is mostly key, version and checksum. Exact ones encode no faster than before.
- A sparse row is priced twice, and its places are coded one at a time. So are escapes, in exact rows with heavy tails.
- Rounded bf16 rows leave the evenly spaced part of a fine grid, and so take the long way.

## Wrong guesses

- That the entropy coder was the cost. It was under half, and lanes alone gained 13 to 23%.
- That AVX-512 would double the other loops. A row is only eight vectors, so calls and set-up weigh as much as the work.
- That all processors already made the same block. Plain Go summed a row's steps in another order than the assembly, so it could pick another model. `weight.Compare` now has one order.
- That two builds could be timed one after the other on a shared machine. One binary varied by half.

## Tests that changed

- `TestExactRowsPayNothingForGrids` pins byte counts from an encoder that does not look for grids. Ten of its twelve rose by 11 to 24 bytes for ten blocks, and two fell. They were measured again with the search for grids switched off, and it still allows not one byte more.
- `FuzzDecode` moved to `fuzz_test.go`. It has more samples, and now runs every level and compares their verdicts. 550,000 inputs found nothing.
- The hashes that pin every model's and grid's bits did not change.
