# 1583: A child that was forked during `libfreshet`'s first call hung

**Fixed.** A model that tested the thin C library found it. That change had caused it.

**How it showed.** One thread made the first call while another forked. Of 60 children, 44 never returned from a call, where `FRESHET_FORKED` is promised. And after a first call that had failed for want of a descriptor, children were refused although nothing had been loaded.

**Cause.** The handler for forks was registered under the loader's lock, and registering waits for any fork that is under way. Those children had the lock, and no handler. The handler also did not ask whether the load had worked.

**Fix.** It is registered when the library is loaded, and refuses a child only if the Go part is loaded or some thread is in the loader.

**Tests.** The checks `forks_during_the_first_call` and `forks_after_a_failed_first_call` in `test_c_library.py` both failed before the fix.
