# New relays waited for good if the bound had ever been off

**How it showed.** When all of a shard's relays are lost and replaced under new names, the new ones wait out the longest bound that some node may go by. That was the longest that the cluster had ever had.
So one use of `bound: off`, which the runbook suggests for an outage, made every later such wait endless.

**Fix.** The origin forgets an earlier bound once every group has logged its end and every relay has reported that revision. A relay cannot unlearn it, and tells any host that catches up with it.

**Test.** `TestNewRelaysDoNotWaitForGoodBecauseTheBoundWasOnceOff`.

**Cost.** A change of the bound takes a second revision.

**What remains, by design.** Relays that are lost while the bound is off, or before they hear of its return, may only be cut off, and would vouch for old rows without limit. Nothing but the operator's word can rule that out.
The operator gives it by keeping one of their names, as status says.

**Found by** the review that made the list of known bugs, as a lead without a test.
