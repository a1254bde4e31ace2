# After a rescue, a release that had only partly crossed goes live

**Fixed.**

**Found by.** A model that tested backups and restores.

**How it showed.** Readers found about 2,200 of 10,000 rows of a release that had waited under `promote --when-ready`.

**Cause.** The regions handed back the record that it was complete, and every version of the new era is above that of the completion.

**Fix.** `reopen` takes such a release back to loading, and calls off the switch. See [proving-releases-after-an-override.md](../proving-releases-after-an-override.md).

**Test.** `TestAReleaseThatWasSalvagedOnlyInPartGoesBackToLoading`, `TestOnlyTheLogOrASalvageProvesACompletion`.

**Cost.** A salvage's log entry has a longer form, so the Raft protocol and the origin's folder format rise.
