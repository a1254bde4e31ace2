# CI on cores that other work shared

One run of CI, on `a55ca759`, shared its 32 cores with other clusters and tests. Those took about two fifths of the time: at the ordinary priority for the first six minutes, and mostly at the idle one afterwards. It took 1,545 s, where 1,219 is usual. 6,408 tests passed, and five failed.

| test | cause |
|---|---|
| `TestUnreadReflectionsTakeLittleOfAnOriginNodesMemory` | A bug, [1410](bugs/1410-larger-requests-for-every-method.md), which is fixed. |
| `test_a_mirror_refuses_a_table_that_has_another_layout_of_its_size` | It expected the refusal from `close`. Since the fix of 1425 it comes from `attach`, as the manual always said. |
| `TestRegionsThatAreAwayDoNotFillTheOriginsDisks` | It got 0.8 of the 1.7 cores that it uses, and reached its deadline. On two cores of its own it passed in 68 s. |
| `TestASmallBurstMultipliesTheRateThatTheSearchSet` | Its cores were 99% busy, and the lab called the run void. |
| `TestCallersThatTimeOutLeaveTheOthersHalfOfThePath` | 46 publishes succeeded, where it demands 50 of about 100. In 20 runs each beside other work, `4783cbfe` had from 60 to 108, and the new code from 55 to 104. The dips were later [traced and mended](bugs/1681-a-window-grew-on-a-flattering-round-trip.md). |

The last three are unchanged, and so can still fail on a machine that is short of CPU.

## Two later runs

On `4d25a656`, with little beside it, CI passed all 6,491 tests in 1,194 s.

On `b3f74633`, beside PyTorch tests and a build, `TestCallersThatTimeOutLeaveTheOthersHalfOfThePath` failed again, with 36 publishes, and took twice its usual time. No Go code differs between those two commits. We had trusted the idle priority to keep other work out of CI's way. That is probably wrong where the kernel shares cores out by session first, as it did here.

Under the same load, the finder's script of 1230 left its last table open. It kills the origin 0.4 s after that table's import, which fits the known issue of a load that ends just as the origin is lost. We did not trace it.
