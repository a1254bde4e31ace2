# 1264: After a freeze, hosts served past the bound though a clock showed it

**Fixed in part.** Found by a model that read the journal for bugs that had been left. Both cases were shown in the simulation, and no real machine was frozen.

## A caller that ran on

- **How it showed.** The origin, the relays and a host are frozen together. A caller runs on, and connects again after the thaw. If its wall clock is slow by the length of the freeze, or the nodes' clocks were fast by that much, it gets rows that are twice the bound old.
- **Cause.** A host knew a caller only by its connection, which a freeze breaks, and only by its wall clock.
- **Fix.** [A caller names itself, and sends its uptime](../callers-uptime.md).
- **Tests.** With the new rule taken out, `TestACallerThatRanOnIsServedNoOldRowsThoughItsWallClockShowsNoFreeze` served a row that was 12.3 s stale under a bound of 6 s, and `TestACallerThatRanOnShowsAFreezeWhateverItsWallClockSays` and `TestAFastCallerIsDoubtedOnlyAtItsFirstContact` failed. `TestAHostRemembersACallersClocksAcrossConnections` has a real host, and failed too.

## A host that starts with a slow clock

- **How it showed.** A relay is frozen. Meanwhile a host starts, with its wall clock behind by the length of the freeze. The relay thaws, and hears only that host. Its last marks look as if they were made after the host's start, so the host becomes ready on old rows.
- **Cause.** A relay holds its marks back from a process that it has just met, until its own clock has been checked. [Hosts were excepted](251-regions-frozen-together.md), so that they could start during a cut.
- **Fix.** The exception is deleted. It gained nothing, since a host that starts in a cut needs a mark from after its start before it answers, and none comes.
- **Cost.** A running host that meets a relay's process for the first time gets no marks from it for about half a second, or for as long as that relay is cut off from the origin. It keeps the marks that it has. If a relay hears only other relays, and all of those have restarted, the hold lasts until it has caught up with their restart, and for one bound at most. That was read, and has [since been shown and fixed](1740-new-host-waits-for-another-model.md). A relay now remembers up to 4,096 meetings, where it began to forget at 256.
- **A wrong guess.** Our first scenario froze the host too, and restarted it after the thaw. That passed, even with every caller's clock ignored, because the frozen relay's marks were then from before the host's start. The host must start *before* the thaw.
- **Test.** `TestAHostThatStartsWithASlowClockTakesNoYoungMarksFromAFrozenRelay` served a row that was 12.1 s stale before the fix, in both its forms.

## What is left

`TestANodeThatWasFrozenWithItsCallersTooServesNoOldRows` is still expected to fail. If the caller was frozen too, or has never called this host's process, no uptime shows anything, and [the arguments about wall clocks](912-clocks-set-right-after-a-freeze.md) stand as they were. The two cases that are served by choice remain a choice for such callers.
