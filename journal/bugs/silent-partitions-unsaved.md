# A host saved only the partitions whose relays had come back

**How it showed.** The origin and the relays were restored, and a host's shard spanned two pairs of relays, of which one was still down. Status said that the host held lost publishes.
It was killed with 6 of its 12 partitions saved, and 1,433 and 992 rows lost acknowledged changes.

**Found by.** A tester of [the fix for saving in time](said-to-hold-before-it-saved.md).

**Cause.** Each partition waited for a sign from its own relays, and one with no sign counted as having nothing to save.

**Fix.** While any partition has such a sign, a host also saves all whose marks have stopped.

**Test.** `TestAHostSavesItsSilentPartitionsOnceAnotherShowsALoss`.

**Cost.** A host that has a false alarm during a cut writes its whole shard, and not only the partitions concerned.

## A partition that had only just gone silent

**How it showed.** Marks count as stopped after 3 s. If another partition showed the loss sooner and was saved, the host said that it had finished, and status that it `holds` the lost publishes.
A kill on that word lost the last copy of the silent partition. It takes an origin that is back on a backup within seconds, or marks that were late on their way, and was shown only in a test.

**Found by** a reviewer of the fix above.

**Fix.** A host has not finished until each partition is saved, or has had a mark that was made after the newest sign.

**Test.** `TestAHostHasNotFinishedWhileAPartitionHasOnlyJustGoneSilent`.

**Cost.** Status may say `holds` up to 3 s later.

**Left.** The save itself still waits for those 3 s. [A crash in them](host-crashes-before-its-save.md) loses the rows, as does one before any sign or during the save: a plain host is promised to have them on disk only once status says so.
To save at once would write the whole shard at every false alarm, since no partition has a later mark at that moment.
