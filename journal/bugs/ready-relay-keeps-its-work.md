# A relay that was cut off kept its work while its sibling restarted

**How it showed.** On busy cores, with a target of 30 s and a bound of 45 s, one relay was cut from its region while its sibling was down. Once the sibling was back, the verdict took 40 s, and the host refused for 3 to 5 s.
It had taken 11 s, with no refusal. A wrong MTU did the same. And if both relays ran an earlier release, a wrong MTU on the link was found after 48 s, where it had taken 28.

**Found by** a tester who attacked [the longer wait for a region that catches up](relays-blamed-in-turn.md), which brought it.

**Cause.** That wait asked only whether the witness was ready. But a relay that is ready itself is not catching up, and its hosts have something to lose.
And an earlier release says that it is ready only beside a complaint, so it always seemed not to be.

**Fix.** The wait holds only if [neither relay has been ready](../../internal/feeding/health/compare.go) since before the symptoms began. A report says that it always tells, and one that does not gets no such wait.
The same runs then had their verdicts after 11, 11 and 20 s, and no refusal.

**Test.** `TestARelayThatMayBeReadyGetsNoLongerBeforeAVerdict`.

`bulk-delete --seed 964056` on two cores had no verdict in one run, and its `Reader`s failed for 105 and 111 s. It still ends in `hang` there, as before.

**Cost.** Two bytes in a report, which an earlier release ignores. On busy cores, a relay that has caught up before its sibling can be found sick as soon as it could before that wait.

**Tried against the fix,** by a tester who did not write it: on busy cores, a ready relay whose sibling ran b3ea31e7 was cut from its region for 20 s in every 23. It was found sick after 4 s, and no lookup failed.
With neither relay ready, such a cut [brought no verdict](cut-with-gaps-never-judged.md), which is fixed.
