# A certificate that was being copied aborted a Python client

**Found by.** A tester of the clients.

**How it showed.** While `tls.crt` or `tls.key` was empty, as it is for a moment under `cp`, a ranker or a trainer died inside gRPC with SIGABRT. With `ca.crt`, a reader failed its lookups.

**Cause.** The client kept its old credentials only if a file could not be read, and handed any bytes to gRPC.

**Fix.** New files count only once Python's `ssl` has loaded them, and they have not changed meanwhile. At the start, bad files are a `ValueError`.

**Test.** `test_files_that_are_being_copied_are_not_taken_up`.

**Cost.** None measured. The check runs only when the files differ from those in use.
