# 1585: A bad pointer killed a program that had blocked all signals

**Fixed.** A model that tested the thin C library found it. That change had caused it.

**How it showed.** A server blocked every signal, in order to wait for them, and passed a pointer to memory that it could not read. It died of SIGSEGV, where the header promises `FRESHET_INTERNAL`.

**Cause.** Go unblocks faults once, at a thread's first call. The library now gives the thread its mask back after each call, so from the second on they were blocked.

**Fix.** Each call unblocks SIGSEGV and SIGBUS for its own duration. That costs one system call, in such threads only.

**Test.** The check `blocks_all_signals` in `test_c_library.py` crashed before the fix.
