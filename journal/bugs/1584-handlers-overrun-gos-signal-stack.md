# 1584: A program's signal handler overran Go's stack for signals

**Fixed.** A model that tested the thin C library found it. That change had widened it.

**How it showed.** A program installed a SIGHUP handler with a buffer of 100 kB, and then called the library. The signal crashed it, outside any call. With `4783cbfe` it did not. A SIGPROF handler of that size crashed both versions.

**Cause.** When Go is loaded, it sets `SA_ONSTACK` on the handlers that exist, and it leaves a stack of 32 KiB on each thread that calls it. It is now loaded after `main` has installed its handlers.

**Fix.** At a thread's first call, the library gives it a stack for signals of 1 MiB with a guard, unless it has one. Go then uses that. Taking the flag off again would run the handler on a goroutine's still smaller stack during a call.

**Cost.** 1 MiB of addresses for each calling thread, until it ends. A handler that needs more still crashes, but at the guard, and no longer writes over Go's heap.

**Test.** The check `has_large_handlers` in `test_c_library.py` crashed before the fix.
