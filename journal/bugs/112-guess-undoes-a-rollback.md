# A salvage of a log with no checkpoint undoes a rollback

**Fixed.**

**Found by.** A model that tested backups and restores.

**How it showed.** Hosts served 1,000 of 1,000 bad rows, though the same log had the restored ones.

**Cause.** The reader of such a log passed over every kind of entry that it did not know.

**Fix.** It lists every kind, and refuses any other. It applies restoring entries, and leaves out the publishes that a Stop had refused. It applies an expiry only to rows that the log has not written, since it lacks the clock.

**Test.** `TestAGuessFollowsARollback`, `TestAGuessRefusesAnUnknownKindOfEntry`.
