# Forgetting a writer undid its fence

**How it showed.** After 16,384 other writers had published, a replaced trainer could open its old epoch again, and its old publish overwrote a newer value.

**Cause.** A group's memory of writers is bounded, and `writers.open` took any epoch for a name that it did not know.

**Fix.** The group keeps the highest epoch of any writer that it has pushed out, in its checkpoints too, and opens no unknown name at or below it.
Epochs are versions of group 0, so the one that `OpenWriter` takes is above it.

**Tests.** `TestForgettingAWriterUndoesNoFence`, `TestForgettingAWriterDoesNotLetItsOldEpochBeOpenedAgain`, `TestAForgottenFenceOutlivesACheckpoint`.

**Cost.** One more field in a checkpoint. An open that is held up while 16,384 later writers come and go is refused, and must take a new epoch.
Writers that an earlier release has already forgotten are not covered.

**Found by** the review that made the list of known bugs.
