# Rolling back one live release makes the region of another refuse

**Fixed.**

**Found by** a model that tried to break the fix of [167](167-rollback-on-a-full-link.md).

**How it showed.** `base` was live in Europe, and trained on a full link. `v2` was live in Asia, and was rolled back. Up to 74 of Europe's next 341 lookups failed.

**Cause.** A rollback got the room that stopped writers would have taken. But only its own release's writers stop.

**Fix.** While another release of the model is live, a rollback may have in flight only what each region's age leaves of the limit. It still waits for no region that is cut off.
Giving it an import's room was tried first, and 64 lookups still failed. That room is refilled while the backlog is short, and restored rows go ahead of the backlog.
Now no lookup fails in three runs of three. But the margin is thin: the age reaches 29 s of 30, where an import takes it to 20, and that is not traced.
Having restored rows give way whenever deadlines need over three quarters of the link gained one second, and was not kept.

**Test.** `TestARollbackBesideAnotherLiveReleaseKeepsThatWithinTheLimit`.

**Cost.** On a full link such a rollback is slow, until the other trainer is stopped or the region is switched back.
