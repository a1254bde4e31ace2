# A relay whose disk hangs does not take up a new model

**Fixed.**

**Found by** a model that tested disks.

**How it showed.** The relay passed `/readyz`, and refused the new model until its disk was back.

**Cause.** Copies were added in the loop that writes checkpoints.

**Fix.** A goroutine that never touches the disk adds them too.

**Test.** `TestANodeTakesUpAnotherCopyWhileItsDiskHangs`.

**Cost.** One more timer in each relay and host.
