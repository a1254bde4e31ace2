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

Only the mirror's cost stands out from the noise: about a millisecond a step on the CPU. On a GPU such a step also waits for the device, which has not been timed. Nor have publishes under `max_move`.
Nothing was done to make a lookup of one row faster. An earlier timing, of `8527f21f`, had it slower: 48 µs (36 to 49) against 42 (35 to 44). It had Python's batches of 64 at 22.3 thousand rows a second against 21.1.

## `cost`

The commits took turns on a fresh machine of that kind, in the order shown. No run had a failed row. "Cores waited" is the time that the machine's cores waited for its host's.

`cost --precision auto --speed 28`:

| commit | outcome | rows a second | share of the offered rate | µs a row: origin | relay | host | publish p99, ms | mean, s | error ×1e-6 | cores busy | cores waited, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `172943cd` | void | 333,622 | 0.774 | 20.72 | 3.67 | 2.73 | 1,027 | 8.00 | 30.3 | 82% | 1,501 |
| `f3198efd` | **failed** | 400,683 | 0.930 | 19.80 | 3.39 | 2.54 | 631 | 3.16 | 15.2 | 81% | 246 |
| `172943cd` | void | 402,956 | 0.935 | 19.42 | 3.31 | 2.56 | 660 | 3.83 | 16.3 | 83% | 425 |
| `f3198efd` | **failed** | 422,351 | 0.9799 | 17.85 | 3.24 | 2.40 | 571 | 1.32 | 8.8 | 81% | 276 |
| `172943cd` | passed | 428,937 | 0.995 | 16.79 | 3.17 | 2.31 | 392 | 0.63 | 7.1 | 80% | 203 |
| `f3198efd` | passed | 428,545 | 0.994 | 16.99 | 3.26 | 2.31 | 418 | 0.60 | 6.2 | 79% | 56 |

Each commit missed the limit of 0.98 twice. The older lab calls a miss on busy cores void, and the newer calls it a failure.
The misses go with the waiting, so speed 28 seems to need a quiet host. We did not play them again on one.

`cost --speed 24`, with exact rows:

| commit | outcome | rows a second | share of the offered rate | µs a row: origin | relay | host | publish p99, ms | mean, s | error ×1e-6 | cores busy | cores waited, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `172943cd` | **failed** | 345,099 | 0.934 | 32.63 | 2.75 | 1.71 | 807 | 31.5 | 93.0 | 79% | 214 |
| `2d54e60c` | passed | 369,098 | 0.999 | 29.61 | 2.32 | 1.42 | 154 | 27.3 | 84.5 | 71% | 31 |
| `172943cd` | passed | 369,301 | 1.000 | 28.17 | 2.16 | 1.29 | 103 | 27.3 | 83.7 | 66% | 4 |
| `2d54e60c` | passed | 369,495 | 1.000 | 26.47 | 2.08 | 1.27 | 89 | 27.2 | 83.3 | 63% | 3 |
| `172943cd` | passed | 369,300 | 1.000 | 27.03 | 2.14 | 1.30 | 102 | 27.3 | 83.6 | 64% | 11 |
| `2d54e60c` | passed | 369,372 | 1.000 | 27.39 | 2.10 | 1.28 | 92 | 27.2 | 83.3 | 65% | 4 |

No difference in CPU stands out from the noise. Both newer commits lack the tags of bug 131, which add one append for each version. The runs of `direct` have them.

## `direct`

`direct --size 128MB --speed 20 --seed N`. Exact rows and `auto` ran at once, on 16 cores each. All twelve passed, and the cores waited 2 to 38 s.

| commit | seed | mean, s | p99 | worst | error ×1e-6 | link used | fullest window | µs a row: origin | relay | host |
|---|---|---|---|---|---|---|---|---|---|---|
| `172943cd`, exact | 4701 | 26.53 | 240 | 316 | 91.0 | 99.3% | 0.993 | 60.9 | 11.9 | 5.3 |
| `f99573ec`, exact | 4701 | 27.10 | 230 | 319 | 96.3 | 99.3% | 0.993 | 60.2 | 11.5 | 5.3 |
| `172943cd`, exact | 4702 | 26.37 | 240 | 308 | 91.4 | 99.3% | 0.993 | 57.0 | 11.0 | 5.0 |
| `f99573ec`, exact | 4702 | 26.86 | 228 | 316 | 96.5 | 99.3% | 0.994 | 52.6 | 10.2 | 4.7 |
| `172943cd`, exact | 4703 | 26.11 | 240 | 307 | 88.6 | 99.3% | 0.993 | 54.1 | 10.5 | 4.8 |
| `f99573ec`, exact | 4703 | 26.77 | 228 | 315 | 94.7 | 99.3% | 0.994 | 54.7 | 10.5 | 4.8 |
| `172943cd`, auto | 4701 | 0.088 | 0.94 | 4.0 | 3.9 | 96.5% | 0.979 | 53.0 | 13.5 | 6.2 |
| `f99573ec`, auto | 4701 | 0.094 | 1.17 | 5.3 | 4.1 | 95.8% | 0.969 | 54.1 | 13.5 | 6.2 |
| `172943cd`, auto | 4702 | 0.083 | 0.97 | 5.3 | 4.1 | 95.7% | 0.982 | 49.9 | 12.4 | 5.7 |
| `f99573ec`, auto | 4702 | 0.070 | 0.77 | 5.0 | 4.2 | 94.9% | 0.965 | 47.0 | 11.7 | 5.3 |
| `172943cd`, auto | 4703 | 0.102 | 1.28 | 8.3 | 3.4 | 98.2% | 0.990 | 49.3 | 12.3 | 5.6 |
| `f99573ec`, auto | 4703 | 0.077 | 0.85 | 4.3 | 3.6 | 96.9% | 0.992 | 49.8 | 12.1 | 5.6 |

**Exact rows are 2% staler on average, and their error is 6% higher,** on every seed. Their p99 is 4 to 5% lower. We did not trace which fix did that. CPU and `auto` are within the noise.

The same seeds had been played once before, but our filter dropped their means, errors and CPU. The host was busier then.
On seed 4701 the cores waited 1,058 s for `172943cd`, whose two runs were void, and 361 s for `f99573ec`, whose worst row under `auto` was 101 s old. The ten runs that were not void passed.

## After the last fixes

We timed `05ee978e` as in the first table.

| | `172943cd` | `05ee978e` |
|---|---|---|
| `BenchmarkPublish`, µs of CPU a row | 9.5 (7.8 to 11.9) | 7.7 (7.5 to 8.5) |
| `BenchmarkLookup/1`, µs | 35 (35 to 45) | 36 (34 to 40) |
| `BenchmarkLookup/1000`, µs | 623 (595 to 942) | 705 (609 to 769) |
| what a mirror adds to a step of 3.5 ms, ms | 0.6 (0.4 to 1.0) | **2.5 (2.3 to 3.5)** |

Again only the mirror's cost stands out, and it has grown to about 2 ms a step.
A rollback now logs its record, and with releases waits for a new catalog, before its first row. We did not time that alone.
