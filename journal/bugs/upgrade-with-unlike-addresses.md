# An upgrade stopped a region whose files gave its relays different addresses

**How it showed.** The origin's files had other addresses for both relays than their own, as with NAT or a name against an IP address. In a rolling upgrade the first relay passed `/readyz`, so the second was upgraded too.
Then neither imported, and the region refused. Status offered to make the origin's files alike. That is a move of both with nobody to confirm it, and cost another bound. No answer was wrong.

**Found by** a tester of [the fix for two relays under one name](two-relays-under-one-name.md), which caused it.

**Cause.** Such a relay may not import, but is fresh through its sibling, and `/readyz` asked no more. Status did not say which address was recorded.

**Fix.** A relay that the origin has at another address fails `/readyz`, so the upgrade stops while its sibling still imports. It goes on answering lookups and feeding hosts.
`/readyz` and status name the recorded address, and say which file to correct. Neither way waits out the bound, since the sibling can confirm a move.
If both were upgraded all the same, one can [stand in](../../docs/relays.md#replace-a-relay) for the recorded address. [The upgrade's steps](../../docs/upgrade.md) begin with the files.

**Test.** `TestARelayThatTheOriginHasAtAnotherAddressIsNotReady`.

**Cost.** The files must still be made alike. A relay that is being moved fails `/readyz` and gRPC health at whichever address may not import.

**Tried.** Always to advise the recorded address for the relay's own file. Hosts dial that, and behind NAT they lost the relay.

**Not chosen.** To let the relay take the recorded address for its own. An old process that was moved away sees just the same difference, and would import again.
