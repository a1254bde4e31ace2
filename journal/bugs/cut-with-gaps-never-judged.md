# On busy cores, a cut that let up now and then never brought a verdict

It broke [P27](../../audit/promises.md). No answer was wrong.

**How it showed.** On busy cores, with a target of 20 s, both relays of a region were being filled again. One was cut from its region for 22 s in every 26.
In 100 s no sender found it sick, so it kept its jobs. A cut with no gaps was found after 33 s.

**Found by** a tester who attacked [the longer wait for a region that catches up](relays-blamed-in-turn.md), on real processes.

**Cause.** That wait only slowed the filling of the bucket of accusations, which still emptied in 2 s. At the default target, a gap of 2 s in every 10 minutes was enough.

**Fix.** A second bucket, as long as the wait, adds up the time for which a relay is accused of a cut, less half of the time for which it is not ([`health/judge.go`](../../internal/feeding/health/judge.go)). Once it is full, the longer wait is over.
The same run then had its verdict after 38 s. These are single runs, and the region was not ready in any of them, since its link was too slow to fill it.

**Test.** `TestACutThatLetsUpNowAndThenDoesNotBeginTheLongerWaitAgain`.

**Cost.** A relay that looks cut off for over a third of the time, only for lack of CPU, is now found sick in the end.
A cut that is absent for two thirds of the time still brings no verdict while neither relay is ready.

**Attacked** by another tester. The test fails without the fix. One run of `bulk-delete --seed 964056` on two cores held, with no verdict, and the `Reader`s failed for 72 and 67 s. The cut with gaps was not played again.
