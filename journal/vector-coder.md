# Coding rows with vectors

## The problem

Every relay and host decodes every row, and may spend 1.5 and 1.0 µs on it in all. Decoding a row of 128 fp16 weights took 500 to 600 ns at best, and encoding it 630 to 760.
A trial with a Huffman code in bit planes was 3.3 times as fast, for 5 to 11% more bytes. On a full link bytes are staleness, so the aim was that speed without those bytes.

**The result is half of that aim.** Rounded rows are 2.0 to 2.5 times as fast, and exact ones 1.5 to 1.8, for under 3 bytes a block. Bit planes are still nearly twice as fast, on the rows that they can take.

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
| 32 lanes of tANS, by gathers | `b31d310a` | 1,161/778 | 1,394/906 | 2,560/810 | 1,465/601 |
| all other loops in AVX-512, and fewer passes | `b137f20f` | 1,019/631 | 995/665 | 1,949/637 | 1,024/404 |
| rounded rows as plain integers | `1a9f8b7d` | 983/653 | 866/550 | 1,832/557 | 952/372 |
| the same with 64 lanes | | 1,013/605 | 908/555 | 1,812/552 | 966/393 |
| 64 lanes of rANS instead | `8d16c838` | 957/534 | 806/539 | 1,744/482 | 1,038/401 |
| **a cheaper search for the model** | `c42e2b71` | **837/554** | **774/511** | **1,012/463** | **984/396** |
| bit planes instead | `6d49a65d` | not taken | 432/271 | 585/375 | 358/237 |

| bytes a row | exact | 2^-11 | 2^-9 | 2^-7 | heavy tails | sparse |
|---|---|---|---|---|---|---|
| two states | 133.84 | 49.73 | 28.06 | 14.54 | 64.69 | 13.93 |
| **lanes** | 133.87 | 49.75 | 28.09 | 14.57 | 64.67 | 13.95 |
| bit planes | | 52.17 | 31.23 | 18.17 | 71.79 | 26.79 |

- **Bit planes lost on bytes.** They would save a host about 0.11 µs a row on a quiet core. But the fuller the link, the coarser the grid, and the more they waste: 25% at 2^-7.
- **tANS lost on gathers,** in a loop that was 40% of all decoding. With rANS a slot's symbol is a count of bits in a table of 128 bytes, which a permutation reads. Its decoding loop takes 43% of tANS's time.
  Its larger seed gives some of that back. tANS is still better at decoding int8, which has five contexts: by a tenth with AVX-512, and a quarter with AVX2.
- **32 lanes of rANS** decode large blocks 13 to 19% more slowly than 64, and blocks of five rows a tenth faster.
- **Adding the steps as a rounded row is written** came after this table. It took another 6 to 16% off decoding such rows, and is in the next table.
- Rice codes were not built. Their bytes had been computed, and were above those of bit planes except on heavy tails.

## Work that it was not tuned on

Profiles came from the cases above, int8 and blocks of one row. These are medians again, from `BenchmarkSurvey`'s cases. The load changed between lines, so compare only within one.

| format × weights, steps, block | bytes before | after | ns before | AVX-512 | AVX2 |
|---|---|---|---|---|---|
| fp16 × 128, exact, 50 | 133.84 | 133.87 | 1,198/852 | 743/477 | 979/702 |
| fp16 × 128, 2^-9, 50 | 28.06 | 28.09 | 1,283/899 | 645/432 | 805/521 |
| fp16 × 128, 2^-11, 50 | 49.73 | 49.75 | 1,581/1,088 | 777/512 | 948/639 |
| fp16 × 128, 2^-7, 50 | 14.54 | 14.57 | 785/589 | 423/287 | 506/364 |
| fp16 × 128, drifting, 50 | 33.37 | 33.40 | 1,574/1,168 | 907/687 | 1,081/855 |
| fp16 × 128, heavy, 50 | 125.50 | 125.48 | 3,040/1,256 | 1,452/792 | 1,891/1,050 |
| fp16 × 128, heavy-2^-11, 50 | 64.69 | 64.67 | 2,992/1,088 | 1,020/443 | 1,317/593 |
| fp16 × 128, sparse, 50 | 17.86 | 17.88 | 1,655/547 | 1,166/416 | 1,255/508 |
| fp16 × 128, sparse-2^-11, 50 | 13.93 | 13.95 | 2,071/823 | 1,253/522 | 1,344/623 |
| fp16 × 128, 2^-11, 1 | 68.30 | 68.30 | 2,518/2,022 | 1,799/1,518 | 1,928/1,620 |
| fp16 × 128, 2^-11, 5 | 54.11 | 54.29 | 1,840/1,429 | 1,306/978 | 1,362/1,037 |
| fp16 × 128, 2^-11, 20 | 50.57 | 50.62 | 1,642/1,200 | 827/557 | 1,010/743 |
| fp16 × 128, 2^-11, 1000 | 48.81 | 48.82 | 910/721 | 465/269 | 537/391 |
| fp16 × 128, exact, 1000 | 132.95 | 132.95 | 1,409/950 | 815/463 | 1,121/764 |
| fp16 × 16, exact, 50 | 20.39 | 20.42 | 498/335 | 487/265 | 456/288 |
| fp16 × 16, 2^-11, 50 | 9.94 | 9.96 | 659/466 | 515/316 | 491/350 |
| fp16 × 101, 2^-11, 50 | 40.81 | 40.83 | 1,546/1,048 | 694/439 | 863/617 |
| fp16 × 1024, exact, 50 | 1046.20 | 1046.25 | 7,218/5,370 | 3,045/2,362 | 5,281/4,060 |
| fp16 × 1024, 2^-11, 50 | 375.54 | 375.58 | 8,696/5,683 | 2,884/1,826 | 4,413/3,116 |
| bf16 × 128, exact, 50 | 86.20 | 86.24 | 1,365/991 | 821/553 | 1,014/793 |
| bf16 × 128, 2^-11, 50 | 47.28 | 47.30 | 1,812/1,060 | 1,065/802 | 1,300/1,031 |
| fp32 × 128, exact, 50 | 341.85 | 341.88 | 1,296/919 | 837/510 | 1,057/761 |
| fp32 × 128, 2^-11, 50 | 49.74 | 49.76 | 1,580/1,138 | 811/521 | 1,013/743 |
| int8 × 128, exact, 50 | 48.80 | 48.84 | 2,057/1,482 | 1,064/788 | 1,170/1,206 |

Plain Go takes about six times as long as AVX-512.
Elsewhere, in ns for 128 weights on the same busy machine: rounding a packed row went from 302 to 133 (bf16: 637 to 142), finding its step from 304 to 82, and `Measure` from 277 to 161 (exact: 157 to 119).

## The limit, and what is left

By a rough count, decoding a rounded row is about 500 vector instructions: 60 ns at two or three a cycle. Hashing it takes about 30, and its seven columns about 35. So the floor is near 125 ns, and the best pass took 210 in blocks of 1,000 rows and 250 in blocks of 50.

- The rest is the lanes' own latency, the block's first rows, and three calls a row, each with its own set-up.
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
