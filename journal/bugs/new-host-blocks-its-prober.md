# A new host stopped answering its liveness probe

**How it showed.** A host on an empty folder waited for a relay. A prober in another subnet of its site asked once a second, and after 20 answers got none for a minute, which would have had the host restarted.

**Found by** a review of [the fix for a new host's callers](new-host-places-no-caller.md), which brought it.

**Cause.** Each probe counted as a refusal for a minute, and 20 of those block an address.

**Fix.** Until a host knows the sites, a plain HTTP probe counts for only 10 s. That is a budget's window, so the fullest window has no more answers in it than before.

**Test.** `TestASteadyProberThatCannotBePlacedYetIsNeverBlocked`.

**Cost.** A prober in another site can be answered six times as often while the host waits. One that asks twice a second is still blocked.
