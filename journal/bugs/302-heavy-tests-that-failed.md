# Three of the tests that CI skips failed

**Fixed in part.** Found by a model that ran them with `-heavy`. All three predate [witnessed cold starts](../witnessing-a-cold-start.md), and waited for an origin that was rightly waiting for an operator.
Each now runs `freshet resume`, as the manual says. No size, limit or assertion has changed.

| test | what was wrong | one run since, on 3 cores |
|---|---|---|
| `TestARegionWithALargeBacklogIsFedAfterTheOriginRestarts` | It restarts the origin while the only relays are behind a cut. | Passed. Rows flowed 7 s after the cut was healed. |
| `TestARegionWithASmallBacklogIsFedAfterTheOriginRestarts` | The same. | Passed. Rows flowed after 1 s. |
| `TestAClusterHoldsTenThousandTables` | It empties a relay as it restarts the origin. It also asked that relay for metrics before it listened. | Failed beside a build, and passed by itself. |

**`resume`.** In the run beside a build, the relays kept hanging up on the restarted origin nodes for about 20 s ("nothing heard for 4s"), and leaders changed.
`freshet resume` gave up after its 30 s with "group 1 has no leader", though the logs show that all three groups resumed. An earlier run, without `resume`, had such hang-ups too.
By reading, each call of it had 3 s, so a leader that was always slower resumed and was never heard. That time now doubles, and the error says whether anything may have been resumed: `TestResumeWaitsForALeaderThatIsAlwaysSlow`, `TestAResumeThatIsNotAnsweredSaysThatItMayHaveTakenEffect`.
A profile of such a start, which took 23 s on three cores, has 21% in loading checkpoints, 33% in replay and 17% in the collector. Each node makes 600,000 tables. That is unchanged.

`TestAFailoverSettlesWhileRegionsHaveASmallBacklog`, `TestAnOriginNodeHoldsFourHundredTables` and `TestAnOriginNodeHoldsSixHundredTables` have each passed once since, on four cores.

## All 18 at f3198efd

Each ran by itself on two cores, in 47 minutes together. `TestRandomFlipsGiveNoWrongAnswer` had 10 rounds. **16 passed, and two failed.** Neither test was changed.

| failed | how | trace |
|---|---|---|
| `TestAClusterHoldsTenThousandTables`, in two runs of two | `freshet resume` gave up after its 30 s. | The profiled origin node had 0.4 of a core, and was still replaying its log after 32 s. Status and the relays' connections waited for the copies' locks meanwhile. |
| `TestARegionWithALargeBacklogIsFedAfterTheOriginRestarts` | The same. | Two nodes took 24 s to load their checkpoints. The group resumed at 26 s, but the command had no answer in time. |

The error names the remedy, a longer `--timeout`. Both have passed on three cores.
