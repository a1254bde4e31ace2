# A library that waits to be called

**The problem.** A Go library starts its runtime when it is loaded. In a program that is linked with it, that is before `main`, so [its threads took the signals that the program waited for](bugs/1303-linking-the-library-harms-the-ranker.md), and its descriptors were closed under it.

| option | verdict |
|---|---|
| Block signals in a constructor that runs before Go's | A tester's trial cured SIGTERM. The threads and descriptors would still exist before `main`. |
| One file, with Go's constructor renamed and called by hand | It needs `objcopy`, which macOS lacks, and depends on how Go's linker lays out its archive. |
| One file that holds the other, loaded from a `memfd` | Only Linux has that, and hardened systems forbid running it. |
| **Two files: a thin library of 17 KB, which loads the Go part at the first call** | Chosen. Users copy one more file. |

**What Go's threads inherit.** They used to begin from a clean process, and now begin from the first caller's thread. So the loader blocks all signals and resets the floating-point settings while it loads. A server that traps on division by zero would otherwise pass that on to Go's garbage collector. The caller's cores and priority are still inherited, and the README says so.

**Our wrong guess** was that blocking all signals would do. Go's runtime unblocks SIGCHLD and SIGPROF in each of its threads, and in a caller's too, by a raw system call. A server that waits for SIGCHLD would miss its children, and [a profiler's handler would overrun a goroutine's stack](bugs/1304-a-profiler-crashes-the-ranker.md).
No setting changes that, and the first threads exist before any of our Go code runs. So the build replaces two lines of the runtime's table of signals, by an overlay. If a later Go moves them, `test_the_librarys_threads_take_no_signal_that_the_program_waits_for` fails.

**During a call** Go runs on the caller's thread, where we block only SIGPROF and SIGPIPE. Blocking all would lift the rule about `SA_ONSTACK`, but a program with one thread could then not be interrupted while it waited. That costs three system calls for each call.

**A gain that we had not planned.** A server that forks its workers before its first call no longer needs `dlopen`.

**What is left.** The first call still raises the soft limit on descriptors to the hard one, as Go does. Putting it back could stop a reader of hundreds of hosts, until its use of descriptors has a bound. It has one now, and [the limit is left alone](bugs/1950-library-raises-the-limit-on-descriptors.md).

## Measured

`4783cbfe` and `4d25a656` ran `bench/library/run.py` and `python/bench/throughput.py` in turns, three times each, on a machine of 32 cores that did nothing else. The first checks every row. These are each run's medians, in µs.

| | `4783cbfe` | `4d25a656` |
|---|---|---|
| 10 rows from C | 379, 313, 329 | 312, 337, 347 |
| 500 rows from C | 684, 524, 543 | 562, 557, 601 |
| 13,000 rows from C | 5,992, 4,723, 4,720 | 4,902, 4,695, 5,122 |
| 10 rows from Go, which has no loader | 337, 294, 307 | 304, 302, 332 |
| 100 fp32 rows from Python | 590, 740, 690 | 720, 620, 650 |
| Python's CPU for each fp32 row that it publishes | 1.99, 2.26, 2.11 | 2.16, 2.12, 2.05 |
| stolen time, s | 34.9, 0.8, 5.0 | 2.4, 6.7, 1.8 |

Every new median lies within the old range, but the first old run was robbed. Without it the new code is up to a tenth slower, from Go as much as from C, so the loader is not the cause. Three runs cannot tell that from noise.
