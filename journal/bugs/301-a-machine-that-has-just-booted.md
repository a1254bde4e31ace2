# A test failed on any machine that had been up for under 15 minutes

**Fixed.** Found by a model that ran CI on a new machine: `TestNoBitOfARequestOrAnAnswerCanFlipAndChangeTheRowsThatAReadReturns` failed with
"the caller's clock or another has jumped 8760h0m0s ahead", and then passed 20 times of 20.

A flipped bit in a request's clock makes the next lookup wait for a new mark, which takes about 0.6 s. Here no mark ever counted.

**Cause.** A connection's `metAfter` began as zero, and stayed so for a sender that reports no clocks, as that test's origin does not. Zero is the machine's boot.
A mark checks the clock only if the node's oldest proof is after `metAfter`. Each relay lacked the marks of its sibling's partitions, which the sibling holds back until its own clock is checked.
So its oldest proof was a whole bound ago, which is before zero for a machine's first 15 minutes, and the two waited for each other. Real origin nodes always report their clocks.

**Wrong guesses.** We first blamed busy cores and the latency of three hops, and 16 runs at once on two cores seemed to confirm it: nearly all failed. Six minutes later ten at once did not.
A time namespace settled it. With the boot clock set to 300 s (`unshare -T --boottime`), two runs of two were refused.

**Fix.** Before the first reading there is no time, and that counts as `frontier.Never`. The test that showed it is unchanged, and passed 8 runs of 8 in such a namespace. The fix costs one small allocation a ping.

**Test.** `TestAMarkChecksTheClockHoweverLongTheMachineHasBeenUp`.
