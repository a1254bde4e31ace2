# After a resume, the audit passed an old value over a later write

**Fixed.** Found by a model that planted losses in records, to test the checker's new knowledge of resumes.

**Cause.** The audit took each resume for an override. After an override a salvage may publish any earlier value again, so any value from before it passes under any later version.
Scenarios with only a resume, such as `cold-starts`, thereby lost a check that they had had. Three plants passed: an old value over a later write, a write with no answer that lands over its successor, and a row that is raised twice.

**Fix.** A resume explains only the first version that a row has in its era.

**Test.** `TestALossOrAStepBackwardIsCaughtAfterAResume`, in which those three failed before. Its other plants were caught already, among them three that lie next to the exemption `resumedWithout`.
