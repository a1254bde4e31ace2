# 2103: A restore into a new cluster brings back a retired first release, empty

**Open.** A model that [tested imports](../tries-against-imports-and-releases.md#leads) noted it as a lead. We repeated it on two real clusters.

**How it shows.** `base` was retired, and an export was restored into a new cluster. There `base` was complete and ready, and a reader that was pinned to it got "not found". Our first test passed, since hosts refuse `base` for a moment after the switch.

**Cause.** A new cluster has `base` from its file, and the import does not retire it.

**Fix.** None was tried. `freshet release retire base` after the restore makes hosts refuse it.

**Test.** `test_a_retired_first_release_is_refused_after_a_restore` is expected to fail.
