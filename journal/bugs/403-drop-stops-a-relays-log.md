# A drop during a checkpoint stopped a relay's log for up to three targets

**Fixed in part.** Found by a model that checked a record of requests. The salvage of a relay that was killed 40 s after a publish had none of its rows.

**Cause.** A drop could not be logged, so it ended the log. A log that ended before its checkpoint did not hurry the next one.

**Fix.** A drop is a step of the log.

**Test.** `TestADropIsLogged`.

**Cost.** A relay's log has a new kind of step. A dropped table leaves a relay's disk with the next regular checkpoint, within three targets, where it was a tenth of one.

**Open.** A repair, a refill or an override still ends the log until the next checkpoint: `TestARelaysLogGoesOnThroughARepair`. That comes within a tenth of the target, or within three targets if the log ended during a checkpoint.

No fix of what is left was built, for lack of time.
