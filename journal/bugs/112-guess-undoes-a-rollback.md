# A salvage of a log with no checkpoint undoes a rollback

**Fixed.**

**Found by.** A model that tested backups and restores.

**How it showed.** Hosts served 1,000 of 1,000 bad rows, though the same log had the restored ones.

**Cause.** The reader of such a log passed over every kind of entry that it did not know.

**Fix.** It applies restoring entries, and leaves out the publishes that a Stop had refused. It applies an expiry only to rows that the log has not written, since it lacks the clock.

**Test.** `TestAGuessFollowsARollback`.

**What failed.** The first fix also refused a log with an unknown kind of entry. A member with such an entry then never rejoined, which five tests of the group showed. `Apply` changes no row for one either, so it is passed over again. A new kind that changes rows must be added to both by hand.

`TestAGuessKnowsEveryKindOfEntry` fails for a new kind that a guess would pass over.
