# For five seconds after its relays restarted, a host's rankers held up no retirement

**Fixed.** Found by a model that tested the changes to imports, exports and releases, with a script on the real programs.

**How it showed.** A ranker was reading v2 from a host. The host was paused, both relays restarted, and `release retire v2` deleted the release at once. Twelve seconds later it would have refused.

**Cause.** A relay took the hosts in its saved roster for heard at its start, so they were neither reporting nor unheard until that had gone stale.

**Fix.** A recalled host is unheard until it calls.

**Test.** Without the fix, `TestAKilledHostHoldsUpARetirementThroughRestartsOfItsRelays` retired the release.
