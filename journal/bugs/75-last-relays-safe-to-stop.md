# Status called the last serving relays "safe to stop"

**How it showed.** Both relays were replaced, and both replacements died. Status said that the old two, the only nodes that still answered lookups, were safe to stop.

**Cause.** It said so of every relay that was not listed, whatever the state of the listed ones.

**Fix.** It says so, under `relay_unlisted`, only while each of the relay's partitions has two listed relays that are reporting, ready and not sick. Otherwise it says not to stop it yet, under `relays_changing`.

**Test.** `TestStatusCallsNoRelaySafeToStopWhileItsReplacementsAreDown`. No test has a sick replacement.

**Cost.** A relay's report names its region.

**Found by** the review that made the list of known bugs.
