# A region that returned or reloaded starved a healthy one

**Fixed.** No answer was wrong.

**Found by** a model that tested links on real processes, with a target of 16 s and a bound of 24. The rates are the kernel's counters.

| how it showed | cause | before | after |
|---|---|---|---|
| One of four models is trained, and the other region reloads. | A connection weighed the sum of its busy models. | 2.3 of the 3.8 Mbit/s needed; refused after 68 s | 3.8 Mbit/s; under 1 s old |
| A layer of 5 MB is trained, and the other region reloads. | An origin node lent no egress while any receiver was stale. | 58 of 90 lookups refused; 55 s old | none; 18 s old |
| A region of a mesh returns from a cut of a minute. | Its partitions left the origin twice, and all feeds had equal parts. | refused after 55 s | served, and was 15 s old after 100 s |

**Fix.** [One rule](../serving-comes-before-catching-up.md), wherever bandwidth is divided.

**Tests.** `TestCatchingUpGetsWhatTheServingLeave`, `TestNodesThatFeedACatchUpLendWhatAnotherRegionsLayerNeeds` and `TestAModelThatCatchesUpYieldsToAnothersTargetOnlyWhileItGains` each failed with their part of the fix taken out.
The first two also count every window's bytes. `TestOnlyServingReceiversPressAConnection` and a new check in `TestPartitionsShareAConnectionEvenlyUnlessOneIsLate` cover new fields, and so could not be run before.
