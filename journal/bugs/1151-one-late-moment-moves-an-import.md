# One late moment moved a robbed relay's import

**Fixed.** No answer was wrong.

**How it showed.** In [a run of 23 million rows a second](../a-robbed-relay.md#the-second-run-on-96-relays), 35 imports moved before the load began, and about 20 in its first seconds. Most of those relays had a fifth or more of their time to spare.
No log says how many of those moves this bug explains.

**Cause.** A relay takes its intake to be behind once the reader of any one connection has been busy for three quarters of 100 ms. One stolen slice of time does that, and these relays had 128 such connections.
The relay then said for a second that it was behind, and a second is just what a verdict takes.

**Fix.** It says so for 0.4 s. A relay that cannot keep up renews that several times a second, and loses its import as soon as before.

**What failed.** We first had the relay say nothing until it had been behind for 2 s, and then 1.5 s. Both delayed the move that matters, and `TestARobbedRelaysImportMovesOnceAndReturnsOnce` failed.

**A relay that was late once in every second** still lost its import, after 6 s in the simulation, since a second on time took back only half of what a late second added. For theft the two now weigh the same, so a relay must be late for most of the time. That delays no move of one that is always late.

**Tests.** `TestARobbedRelayThatIsLateForAMomentKeepsItsImport` and `TestARobbedRelayThatIsLateOnceInEachSecondKeepsItsImport`, in the simulation. Each failed before its fix.
