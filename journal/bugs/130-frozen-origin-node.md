# An origin node that is frozen with its clock breaks the bound

**Fixed in part:** wherever a receiver's or a caller's clock has run on. The last section names what is left. Found by a model that read the journal and the documents. A simulation showed the stale rows. No real machine was frozen, before or after.

**Cause.** The node's boot clock dates every mark and expiry, and nothing checked it.

**Fix.** Members' answers carry a reading of their clocks. A reading that is further ahead than delay and drift allow shows lost time (`freeze.Members`). The node then ages its marks, and gives its clock another id.

Finding out is not enough, since a relay or a caller may come first. So a new connection gets no marks until the clock has been checked since it opened. And a node that passes a plain `Publish` on checks its clock whenever a leader's reading is of a new clock, or has run ahead: only such a reading could give an expired request a new life. A frozen leader needs neither. It has lost its term, and takes no request that was sent before its next.

**Tests.** `TestAnOriginNodeThatWasFrozenWithItsClockVouchesForNoOldRows`, `TestANodeThatWasFrozenTakesNoPublishFromBeforeThen`, `TestMembersShowAFreezeOnceAndNothingElse` and `TestOnlyANewClockOrOneThatHasRunAheadIsASurprise`.

**Cost.** A relay's first marks on a new connection come up to half a second later. The first plain `Publish` after a change of leader waits for one more round trip.

## Members that restart meanwhile

**Cause.** A new process has no boot clock to compare, and its second answer counted as a check all the same.

**Fix.** Answers also have the member's wall clock. If a new process's is further ahead than the last one's was, that time is suspected, and the process checks nothing. A member that ran on settles it either way. If none answers within 2 s, the time counts as lost.

Taking every new process whose boot clock is ahead for a freeze was considered: a pod that moves to an older machine would then age all marks by days.

**Tests.** `TestAFreezeIsSeenThoughTheOtherMembersRestartMeanwhile` and `TestARestartIsNoFreeze`.

**Cost.** A field in members' answers. If a member restarts with its wall clock ahead while no other is in reach, the node ages its old marks by that much, so a region that is behind may refuse early.

## A member that shows nothing

**Cause.** One member's answer counted as a check. One that was frozen too shows nothing, and nor does one that restarts with its wall clock behind.

**Fix.** A check needs every node that has answered a question of the last 2 s. That is by the node's own clock, so after a freeze it is all those that were in reach before.

**Tests.** `TestAFreezeIsSeenThoughAnotherMemberWasFrozenToo` and `TestAFreezeIsSeenThoughAMemberRestartsWithItsWallClockBehind`. `TestADeadOrSlowMemberHoldsUpTheCheckForTwoSeconds` bounds the cost.

**Cost.** Until 2 s after an origin node's death, a new connection gets no marks, and a plain `Publish` is passed to no new leader. In a larger origin that wait came with no death too, so that [a failover took over 3 s](570-plain-publish-stalls-after-a-failover.md). The Go and Python clients do not use plain `Publish`.

## No member that ran on

**Cause.** The member that ran on may be out of reach for those 2 s, or all may have been frozen. By members' clocks no fix can exist: two that woke together see just what they would if the third had died.

**Fix.** Every sender [dates its marks by each receiver's clock](../marks-by-the-receivers-clock.md), for that receiver alone. Expiries still stand still while all members are frozen.

**Tests.** `TestAnOriginThatWasFrozenAsAWholeVouchesForNoOldRows` failed in all eight of its cases. `TestAFreezeOfTwoMembersIsSeenThoughTheThirdIsOutOfReach` asked `freeze.Members` for what it cannot know. It now plays the same fault in the simulation, and checks what the regions serve.

## No node that ran on

**Cause.** A serving node was frozen with the origin and all its senders. Its caller's wall clock showed a jump, and the origin's next mark passed that for a step.

**Fix.** [What a caller's clock has gained counts against every older proof.](../proofs-by-the-callers-clock.md) That page has what is left: a freeze that takes in the caller too.

**Tests.** `TestANodeThatWasFrozenWithTheOriginAndAllItsSendersServesNoOldRows` and `TestNoNewMarkVouchesForAProofFromBeforeACallersClockJumped`. `TestANodeThatWasFrozenWithItsCallersTooServesNoOldRows` is expected to fail.
