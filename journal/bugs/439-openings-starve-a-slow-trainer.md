# Writers that kept opening starved a slow trainer

**Fixed.** Found by a model that tested the first fix of [127](127-killed-trainer-lands-late.md). A request that took 3 s to send never landed while a job opened a writer every 2 s.

**Cause.** Once a new writer had published 16,384 rows, the leader refused every request from before its opening, each time.

**Fix.** A writer that sends again after such a refusal is excused while its requests take their usual time.

**Test.** `TestAnOpeningShutsOutEarlierRequestsAndStarvesNobody`.

That fix has since been replaced by [one rule for late writes](../late-writes.md), which lists the tests that stand for this one.
