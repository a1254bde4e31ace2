# A host says that the origin has lost publishes, just after the override that settled it

**How it showed.** `TestFaultsWithRedoLogs` failed with seed 1043, the only one of 2,000. A restarted host refused, and told the operator to restart the origin on its newest folders, though an override had been made.
No answer was wrong. It has not been seen on real processes.

**Found by** running the simulations on 2,000 seeds.

**Cause.** An override's term begins after the last version that survived, so the lost versions seem to lie in it. An empty relay was refilled from a host during the override, and its checker, which had not finished the override, vouched for a lost row.
The relay then announced the override's term to another host, without the override's version, which it had not reached. A sender announced each term once, so that host heard of the override only with the next term.
Meanwhile a neighbour's claim from before the override looked to it like proof of a loss.

**Fix.** A sender announces its position again when it reaches an override, and a receiver takes that on within a term.

**Tests.** `TestAReceiverHearsOfAnOverrideThoughItsTermWasAnnouncedEarlier`, and `TestAHostThatIsGivenALostRowDuringAnOverrideRaisesNoAlarm`, which plays that seed.

**Cost.** One more position on such a session. No format changes. A receiver of an earlier release ignores it, and keeps the bug.

**Attacked** by another tester. Both tests fail without the fix. `TestFaultsWithRedoLogs` has the same steps and seeds as before its body moved. One run of the audit's `override` held, and one of `upgrade-in-chaos` from b3ea31e7.
