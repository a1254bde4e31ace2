# What the fixes cost on the hot paths

Publishes gained a count of each message's requests, a check of the disk's room for each write of the log, a reading of the agreed time, and a look at the writers that may have overtaken them.
Lookups gained a loop around their read. A Python `submit` from the main thread runs on another. A mirror samples the weights twice in each step that has no block.

We timed `f88698e2` against `172943cd` alternately, three times each, on 32 cores of an AMD EPYC whose host had other tenants. Each cell is the median, and the range.

| | `172943cd` | `f88698e2` |
|---|---|---|
| `BenchmarkPublish`, µs of CPU a row | 9.7 (8.5 to 11.1) | 8.7 (8.1 to 9.2) |
| `BenchmarkLookup/1`, µs | 39 (37 to 44) | 32 (32 to 34) |
| `BenchmarkLookup/1000`, µs | 616 (568 to 743) | 653 (578 to 749) |
| Python, batches of 20,000, million rows a second | 1.15 (0.98 to 1.18) | 1.09 (1.09 to 1.18) |
| what a mirror adds to a step of 3.5 ms, ms | 1.0 (0.4 to 1.1) | 2.1 (2.1 to 2.1) |

The last two are from `python/bench/publishing.py --table-rows 100000 --precisions exact --seconds 3`, and `python/bench/torch_step.py --kinds sparse --rows 20000 --seconds 4` on four threads.

Only the mirror's cost stands out from the noise: about a millisecond a step on the CPU. On a GPU such a step also waits for the device, which has not been timed. Nor have the changes to feeds, or publishes under `max_move`.
Nothing was done to make a lookup of one row faster. An earlier timing, of `8527f21f`, had it slower: 48 µs (36 to 49) against 42 (35 to 44). It had Python's batches of 64 at 22.3 thousand rows a second against 21.1.
