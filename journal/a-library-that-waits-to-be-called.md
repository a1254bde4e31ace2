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

**What is left.** The first call still raises the soft limit on descriptors to the hard one, as Go does. Putting it back could stop a reader of hundreds of hosts, until its use of descriptors has a bound.
