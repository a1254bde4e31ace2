# A reader stays with old relays that are cut off and still answer

**Open.** It returns errors, and nothing wrong.

**How it shows.** Both relays of a shard were cut off from the origin and replaced, but clients could still reach them. They and the plain hosts went stale. A running `Reader` failed rows that a new relay was serving.

**Found by** the audit, once, in `replace-all` with seed 964007.

**Cause.** A reader [asks its hosts for relays](bug-reader-never-finds-new-relays.md) only when no relay answers. The old ones answer, with their old list.

**Test.** `TestAReaderFindsNewRelaysWhileACutOffOldOneStillAnswers` is expected to fail.

**What is left to try.** Ask hosts too when some partition has no ready host, in both clients. No fix has been tried. Until then, stop relays that have been replaced.
