# A region that returned or reloaded starved a healthy one

**Fixed.** No answer was wrong.

**Found by** a model that tested links on real processes, with a target of 16 s and a bound of 24. The rates are the kernel's counters.

| how it showed | cause | before | after |
|---|---|---|---|
| One of four models is trained, and the other region reloads. | A connection weighed the sum of its busy models. | 2.3 of the 3.8 Mbit/s needed; refused after 68 s | 3.8 Mbit/s; under 1 s old |
| A layer of 5 MB is trained, and the other region reloads. | An origin node lent no egress while any receiver was stale. | 58 of 90 lookups refused; 55 s old | none; 18 s old |
| A region of a mesh returns from a cut of a minute. | Its partitions left the origin twice, and all feeds had equal parts. | refused after 55 s | at most 1.5 s old |

**Fix.** [One rule](../serving-comes-before-catching-up.md), wherever bandwidth is divided.

## The rule alone did not end the mesh's catch-up

With it the healthy region served, at 15 s, but the other got 1.2 of the 4.2 Mbit/s that its own partitions change by, and fell further behind. No floor could mend that:
while those partitions leave the origin twice, the egress is too small for both regions.

| option | outcome |
|---|---|
| Raise the floor after a while | Not built. The healthy region would refuse after all. |
| Catch up one partition at a time, at the origin | Not built. A node had 0.53 Mbit/s to spare, and one partition needs 0.7. |
| Take everything from the neighbour | Not built. Its link has 6 Mbit/s, and all partitions need 8.4. |
| **Take everything from the neighbour, which sends the region's own partitions first** | Kept: [re-entry](../../internal/feeding/route/reentry.go). They then go back to the origin, and leave the link to the others. |

After a cut of 30 s, in one run, the first stage took 85 s, and the region was fresh after 270. The egress's fullest window had 91% of its budget, and the link's 99.3%.

**What is left.** A region that is back within the bound still takes its partitions from the origin, since it needs all its links to go on serving. It then counts as serving, and so gets an equal part.

**Tests.** `TestARegionPastTheBoundReentersThroughANarrowLinkUnlessTheEgressHasRoom` and `TestAFeedThatIsPlacedFirstGoesAheadOfOneThatIsPastTheBound` failed without their parts of re-entry. Only the run above covers what joins the two.
 `TestCatchingUpGetsWhatTheServingLeave`, `TestNodesThatFeedACatchUpLendWhatAnotherRegionsLayerNeeds` and `TestAModelThatCatchesUpYieldsToAnothersTargetOnlyWhileItGains` each failed with their part of the fix taken out.
The first two of those three also count every window's bytes. `TestOnlyServingReceiversPressAConnection` and a new check in `TestPartitionsShareAConnectionEvenlyUnlessOneIsLate` cover new fields, and so could not be run before.
