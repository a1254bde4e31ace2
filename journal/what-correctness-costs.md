# What the fixes cost on the hot paths

Publishes gained a count of each message's requests, a check of the disk's room for each write of the log, and a look at the writer's successors.
Lookups gained a loop around their read. A Python `submit` from the main thread now runs on another.

We timed `8527f21f` against `172943cd` alternately, three times each, on 32 cores of an AMD EPYC whose host had other tenants. Each cell is the median, and the range.

| | `172943cd` | `8527f21f` |
|---|---|---|
| `BenchmarkPublish`, µs of CPU a row | 9.9 (8.4 to 14.9) | 9.8 (8.2 to 11.4) |
| `BenchmarkLookup/1`, µs | 42 (35 to 44) | 48 (36 to 49) |
| `BenchmarkLookup/1000`, µs | 832 (643 to 1,011) | 796 (745 to 1,118) |
| Python, batches of 20,000, million rows a second | 1.21 (0.76 to 1.28) | 1.02 (0.99 to 1.02) |
| Python, batches of 64, thousand rows a second | 21.1 (20.5 to 23.8) | 22.3 (16.9 to 23.6) |

The Python rows are from `python/bench/publishing.py --table-rows 100000 --precisions exact --seconds 3`.

All the ranges overlap, and they are wide. A lookup of one row and Python's large batches may each have lost 15%; runs this short cannot tell. Later commits were not timed.
