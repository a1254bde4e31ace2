# Threads in reserve

**The problem.** Go aborts the process if it cannot start a thread. In `libfreshet` that process is a ranker, [whose own burst of threads](bugs/1305-ranker-aborts-at-its-thread-limit.md) can use up a container's limit. Only the chosen option was built.

| option | verdict |
|---|---|
| Try a few threads in the loader, and end them before Go starts | The program can take their places at once, and Go needs more later. |
| Have Go start its threads early, by locking goroutines to them | Go aborts in just the same way while it does so. |
| Wait for a thread, without end | The waiting thread holds a share of Go's scheduler, so lookups stop. A server whose threads are all in lookups would never free one. |
| Change Go's scheduler to do without a thread | It cannot leave a queue of goroutines idle. The patch would need a proof for each new Go. |
| **Start plain threads beforehand, and hand them to Go** | Chosen. A failure then is an error like any other. |

**How.** The build renames `pthread_create` in the runtime's C files, by a macro, so that [`threads.c`](../libfreshet/threads.c) gets its calls. Go's first thread, which it asks for while it is loaded, is held back until the loader has got 13. If it gets fewer, it ends them, and Go has not begun.

Only Go knows how many cores it would use, so the rest are started from its `init`. It gets 12 threads, and one for each core. Callers' own threads need none.

**Large machines.** 140 threads on 128 cores could stop a program that has fitted its limit so far. So the library uses at most 32 cores, unless `GOMAXPROCS` is set. If even those threads cannot be had, it gives half of what it got back, and uses fewer cores.

**Measured.** 200 threads made lookups of 10 to 13,000 rows, in 12 shards under TLS, on three cores that were also running a fault test. In ten seconds the library never went beyond its 15 threads, or its 44 with `GOMAXPROCS=32`. With no thread to spare, no lookup failed.

**The cost** is idle threads, each with a stack of which only a few pages are touched, and the cap of 32 cores, which was not measured on a larger machine.

## Lookups, before and after

This times the reserve together with the fixes of 1306 to 1309 and 1311. `4783cbfe` and the new code each had a cluster of four shards under TLS, on the same three cores of a busy machine. They ran in turns, five times each, and every row was checked. Each figure is the median of the runs' medians in µs, and then the worst run. The cores lost at most 1.7 s to stolen time in any line.

| rows | client | `4783cbfe` | new |
|---|---|---|---|
| 10 | Go | 162, 177 | 149, 187 |
| | C | 228, 233 | 227, 235 |
| | Python | 366, 484 | 366, 382 |
| 500 | Go | 388, 458 | 370, 476 |
| | C | 563, 703 | 574, 603 |
| | Python | 1,054, 1,226 | 1,265, 1,305 |
| | Python again, 11 runs | 963, 1,272 | 990, 1,152 |
| 13,000 | Go | 5,792, 6,056 | 5,601, 5,729 |
| | C | 5,784, 6,848 | 6,018, 6,330 |
| | Python | 8,523, 9,839 | 9,031, 10,627 |
| | Python again, 11 runs | 7,737, 9,142 | 7,345, 8,606 |
| 500,000 | Go | 215,675, 218,677 | 200,074, 218,717 |
| | C | 219,819, 249,104 | 217,222, 237,174 |
| | Python | 311,560, 351,962 | 323,663, 445,156 |

Two of Python's lines looked slower, so we ran them again. Runs of one version differ by up to a half, which would hide a change of a few percent.
