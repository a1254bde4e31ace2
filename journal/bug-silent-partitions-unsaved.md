# A host saved only the partitions whose relays had come back

**How it showed.** The origin and the relays were restored, and a host's shard spanned two pairs of relays, of which one was still down. Status said that the host held lost publishes.
It was killed with 6 of its 12 partitions saved, and 1,433 and 992 rows lost acknowledged changes.

**Found by.** A tester of [the fix for saving in time](bug-said-to-hold-before-it-saved.md).

**Cause.** Each partition waited for a sign from its own relays, and one with no sign counted as having nothing to save.

**Fix.** While any partition has such a sign, a host also saves all whose marks have stopped.

**Test.** `TestAHostSavesItsSilentPartitionsOnceAnotherShowsALoss`.

**Cost.** A host that has a false alarm during a cut writes its whole shard, and not only the partitions concerned.
