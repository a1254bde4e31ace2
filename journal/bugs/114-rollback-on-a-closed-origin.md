# A rollback on a closed origin never ends

**Fixed.**

**Found by** a model that tested restores.

**How it showed.** The command was accepted, and showed no progress and no cause.

**Cause.** A closed group refuses restoring entries with a code that callers retry.

**Fix.** A closed group refuses every step that checks, stops or restores, with a final code. So a new rollback changes nothing, and one that an override interrupts fails and says why.

**Test.** `TestARollbackIsRefusedWhileTheOriginIsClosed`.

**Cost.** None.
