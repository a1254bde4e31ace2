# One dead relay holds up a cold start, and so stops every region

**Open.** Found by a model that read the journal and the documents. It is what was left of [bug 134](134-waits-again-after-a-resume.md).

**How it shows.** After a loss of power the origin takes no publishes until it has heard every listed relay. If one is dead, every region refuses lookups at the bound, unless an operator runs `freshet resume`.

**Cause.** The origin may be on a backup, and the dead relay may be the only one that was fed since.

**Attempt.** [Each seal was saved on two relays' disks](../a-seal-on-two-disks.md) before either took its rows. That either stopped a relay that was alone, or let a backup pass for current in 7 of 120 simulations.
No rule can both feed a relay that is alone in reach and do without it later. The tests that demand the wait therefore stay as they are.

**Tests.** `TestAColdStartOutlastsTheDeathOfOneRelayInFour` is expected to fail. `TestARestoreBesideADeadRelayLooksLikeALossOfPower` shows why.
