# An origin that knew it was behind acknowledged publishes

**How it showed.** The origin was started on a backup, and status said so. A publish was acknowledged. The operator went back to the newer folders, and it was gone.

**Cause.** Finding a relay ahead only stopped that relay's feed, so that one relay could not stop the trainer. Nor did the origin find out before a relay subscribed.

**Fix.** Each relay sends its *claims*, a term's id and a version for each group, to every origin node as it connects, and again whenever it stops getting marks.
A group logs each relay whose claim it lacks. With two such witnesses it refuses publishes, openings, drops and reads with `UNAVAILABLE` until an override, and trainers wait.
Three short waits close the windows before that: after a node's start, until every relay has spoken or 10 s have passed, unless it has seen its group publish; while two relays' claims are not yet accounted for;
and for 5 s after a first witness, for a second. Only relays that the file or the catalog lists are heard.

**Tests.** `TestAnOriginThatKnowsItIsBehindAcknowledgesNothingThatItsRemedyLoses`, `TestNobodyGoesBackwardOnceTheCopiesThatWereAheadAreGone`,
`TestARestoredOriginWaitsForRelaysThatAreSlowToConnect`, `TestTwoWitnessesHaltAGroupThroughRestartsUntilAnOverride`, `TestRowsThatAreAheadOfTheirMarksHaltAGroupOnceTheirTermHasEnded`, `TestNoLiarStopsPublishesOrAnotherRegion`.

**Cost.** A new field in frames, a new kind of log entry, and a new part of a group's image. If a relay is down, an origin that has been restarted whole takes no publish or read for 10 s.
Two lying relays can stop publishes. So can one flipped version that reaches both relays just before an election, until they are restarted on empty folders.

**What failed.** At first only marks counted as claims, since a row's version may be a flipped bit. But marks follow rows by about a second, and an origin that was
stopped within that second acknowledged a publish while status named both relays. Rows now count too, unless they are of the leader's own term.
And the wait after a start was 3 s at first. In the audit's `restore-aside`, on links of 600 kbit/s, a running trainer was acknowledged before the relays had connected.
Reads were not refused at first, and `newer-folders` got the backup's rows from them.

**Left.** With one witness that has no [seal](stolen-relay-makes-a-witness.md), or with [none in reach](restored-origin-waited-by-the-clock.md), publishes may go on. That is the price of letting no single relay stop them.

**Found by** the review that made the list of known bugs.
