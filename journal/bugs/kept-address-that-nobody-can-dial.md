# The steps for a shard that had lost both relays could wait for ever

**How it showed.** Both relays were lost with their addresses. As [docs/relays.md](../../docs/relays.md#replace-a-relay) then said, one kept its dead address in all the files and listened elsewhere, to be moved once the change was over.
The other was replaced under a name that sorts first. The change never ended, and the plain hosts refused after the bound. No answer was wrong.

**Found by** a tester of [the fix for two relays under one name](two-relays-under-one-name.md), which had added those steps.

**Cause.** The steps were wrong. Of two relays the lower name dials, so the new one dialled the dead address, and never had the rows for which the change waits.

**Fix.** Only the kept relay's own file has the dead address now. All others have the real one from the start, so everybody can dial it, and the move is part of the same change.
It confirms that change as the old process would have, and status then says to correct its file. The protocol is as it was.

**Test.** `TestAShardThatHasLostBothRelaysAndTheirAddressesNeedNotWaitOutTheBound` takes the new steps. With the old ones it times out.

**Cost.** None. A relay that is listed where nobody can reach it still holds a change up, until the files are corrected.
