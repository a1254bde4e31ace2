# One late moment moved a robbed relay's import

**Fixed.** No answer was wrong.

**How it showed.** In [a run of 23 million rows a second](../a-robbed-relay.md#the-second-run-on-96-relays), 35 imports moved before the load began, and about 20 in its first seconds. Most of those relays had a fifth or more of their time to spare.
No log says how many of those moves this bug explains.

**Cause.** A relay takes its intake to be behind once the reader of any one connection has been busy for three quarters of 100 ms. One stolen slice of time does that, and these relays had 128 such connections.
The relay then said for a second that it was behind, and a second is just what a verdict takes.

**Fix.** It says so for 0.4 s. A relay that cannot keep up renews that several times a second, and loses its import as soon as before.

**What failed.** We first had the relay say nothing until it had been behind for 2 s, and then 1.5 s. Both delayed the move that matters, and `TestARobbedRelaysImportMovesOnceAndReturnsOnce` failed.

**What is left.** A robbed relay that is late once in every second still loses its import, after some seconds.

**Test.** `TestARobbedRelayThatIsLateForAMomentKeepsItsImport`, in the simulation. It failed before the fix.
