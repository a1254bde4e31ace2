# A killed trainer's request landed over an import

**Fixed,** by [a later rule](../late-writes.md) that replaced the races which this entry describes, and ended what it calls open. Found by a model that tested the fix of [127](127-killed-trainer-lands-late.md). After a stall of 1.2 s, 600 of 1,200 imported rows had the dead trainer's value.

**Cause.** A later writer protected only the rows that it published. An import skips those that it finds equal.

**Fix.** An opening overtakes every request that was sent before it, whatever its rows. The leader's record of the rows of new writers is gone.

**Test.** `TestAnOpeningShutsOutEarlierRequestsAndStarvesNobody`. It replaces `TestASuccessorShutsOutOnlyEarlierRequestsForItsRows`, which demanded the bug.

**Cost.** An opening has the requests that are on their way sent again, at most once in 30 s for a writer whose requests take their usual time.
That makes a crowd dearer. 1,024 trainers each opened and published one batch to 48 groups, with all nodes on one core. They took 18 and 19 s, and 10 and 32 leaders were lost. With the rules of this bug and of 127 taken out, it was 11 and 14 s, and none. Every batch landed.

**Considered.** Excusing everybody once many writers have been refused would excuse the ranks of a large job that is killed as a whole. Letting an opening count only once somebody reads the table would spare a crowd, but that read would have to wait for every entry that was proposed before it. That has [since been built](135-many-openings.md).

**Open.** As in 127: a trainer that another opening has refused in the last 30 s is racing, and can land within its allowance.

[Both rules that were tried there](127-killed-trainer-lands-late.md#tried-excusing-no-request) also dropped this excuse, and failed on shared rows. Dropping it alone is untried, for lack of time. Writers that keep opening and reading would then starve a far trainer, as `TestAnOpeningShutsOutEarlierRequestsAndStarvesNobody` forbids.
