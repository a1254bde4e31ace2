# The remaining easings, and four old scripts

[An earlier check](tests-that-were-replaced.md#earlier-easings-judged-again) of 27 eased tests, checkers and promises left some weaker, and did not reach others. A model that had made none of those changes judged them, on one to three cores of a busy machine.
A verdict is by reading unless it names a run.

## Made stricter

| what was eased | now |
|---|---|
| `tangle` excused Asia's relays for the whole run. | Its faults force them to refuse, so the first form was wrong. A scenario can now excuse nodes for a span, and theirs ends one target after Asia's last fault. The span was set before any run. At 32 MB, on cores that were 89% busy, one run passed with 28.6 million rows checked. `TestAnExcuseCoversOnlyItsSpan` has both edges. |
| The test of a fill's tail published once, and not twice. | The old workload has since returned, as `TestATailThatOutgrowsItsFillCostsOneSetbackAndNoBacklog`. It starts only from an empty host, where the old test had three starts. |

## The old test was wrong, or the new one is as strict

| what was eased | why it may stay |
|---|---|
| The mutant `clock-runs-slow` survived `TestNothingIsAnsweredOnceTheBoundHasPassed`. | We planted it again. The nodes refused in time, as "8s stale" after 8 s in which their clock had counted 6.4. That fits the rule that what wall clocks gain counts as age. No answer is wrong, so only the clock's own test can see it. |
| The mutant `restored-with-frontier-held-back` survived its simulation. | We planted it again, and the simulation reached the planted case 69 times. But a relay's word no longer restores a host. Only a mark from after its start does, in `Observe`. The unit test guards the flag, which now serves other choices. |
| The mutant `member-acknowledges-before-sync` hung its cluster test. | Its simulation sees the early acknowledgement itself. |
| The test of a host's memory adds its rows in one step. | It asks for the warning at about 44 MB of room, where the old form waited for 30. The limit on the peak is the same. The old form passed two runs of two, at peaks of 160 and 161 MB under 200. |
| The test of garbage allows 2 GiB. | It pins a setting, and checks no promise. The manual states the half megabyte for each trainer. |
| The expected failure of bug 113 became a demand for no verdict. | [The proof](salvage-only-on-proof.md#why-113-ends-in-a-refusal) holds: two histories leave the same evidence, and need opposite verdicts. The new test demands exact verdicts until the tombstone goes. |
| A host that cannot decode a tail no longer ends its feed. | That was the mechanism. Today's test demands the setback in each of two sessions, and then every row. |
| The old form of bug 260's test still fails. | It gives a connection inside a site a finite rate, which no real one has. The new form fails without the fix. |
| A restarted relay has a fifth of the target, and shares have 18 s. | The old limits were those of two mechanisms that were removed as bugs [8](bugs/08-fast-restore.md) and [80](bugs/80-siblings-cut-apart.md). The new ones are within about a tenth of what the simulations take. |
| The audit's `readyz` lets another model excuse a probe, even by a timeout. | The manual makes a host ready while any model is. A timeout shows no refusal, so to convict on it would be a false alarm. The host is probed again within a second or so. |
| The step of three million rows got other cores and groups, and more open calls. | That changed the deployment, and no limit, seed or workload. The results report its misses. They say nothing of 144 groups. |
| The lab times a row to its own group's answer. | That is lower than a batch's time, so it is no proof that a batch meets 250 ms. Every run at scale misses the limit even so. The results now say what is timed. |
| Promise 4 gained refusals, and lost the doubt for callers that send no clock. | The refusals weaken no answer. The loss does, and is the known issue of a freeze of every machine, with an expected failure. |
| The fault model gained six cases. | A short history ([1222](bugs/1222-salvage-with-a-short-history.md)) and unnamed checkpoints were fixed, and have left it. Several imports, overlapping saves and untraceable numbers have expected failures. A replaced variable is the same to a mirror as a second model. |
| The manual expects an import to fail in a restore, and says to upgrade some rankers first. | That import cannot promote while the regions are silent, so its failure is true. A library that has shipped cannot be mended, and its rankers are refused, not misled. The threads that needed a warm-up were [bug 1901](bugs/1901-threads-compile-one-graph-many-times.md). |

## Still weaker

| what was eased | what is missing |
|---|---|
| Four scenarios warm their memory first. | Only a new virtual machine shows the difference, so it was not tried. The known issues have [the bug](bugs/1346-overload-makes-a-row-dearer.md). |
| `origin-overload` has no timeout. | See below. The scenario is unchanged. |
| Most PyTorch tests replace the last run, and skip the check of options. | See below. The fixture is unchanged. |
| The audit's `partial` trusts a reader for 1.5 s about a late answer, and the Go reader about direct connections. | The audit would have to overhear both. |
| The lab holds a restored delete to the bound only at its end. | A host that kept such a row past the bound, and dropped it later, would pass. The record needs a state whose version is unknown. |
| The simulation tells a relay when it is behind. | It does not show that a real relay notices in time. |
| Five tests have cores of their own. | Three of them measure a link in real time. None was run on shared cores under the race detector. |
| A status may be asked again for 30 s after a stall. | A stall can bring a true election, so the old form was wrong. But the excuse also covers a failed call, and a stall of only 0.4 s. |
| `override-intact` stops its trainers, a planted version with an election is not tested, and `absent` passes 24 of 31,160 forbidden records. | Nothing was done about these. |
| The manual expects a false status during an upgrade. | It is now a known issue, with no test. |

## The old form of `origin-overload`

We gave its trainers the timeout of 10 s again, by a patched lab, with the usual load of 0.5, the burst of six times that, and no warming. It measured for today's 190 s, and ran once, on three cores where it asks for six.

| | when it was eased | now |
|---|---|---|
| share of its best rate in the burst | 0.48 | 1.06 of 94,890 rows a second |
| publishes that timed out | 49,000 | 24,107 |
| the queues were empty | never | 81 s after the burst |

So the collapse is gone. No row failed, and no promise was broken. **But the run failed:** `recovered_after_real_s` was not measured, because some second near the end had over 1% of its writes late. We did not trace that, or run it again.
The old length of 120 s would have ended before the queues were empty.

## The checks that PyTorch tests switch off

The danger is that the fixture hides the refusal of a sound restart. We let it excuse only a test's first mirror of each table, and ran 599 tests of 21 files. There were 25 later mirrors, since a test ended at its first refusal.
Ten were accepted, and none was refused for its options. The other 15 were refused as the manual says: each brought other weights, or followed an import or a foreign publish. So no hidden bug showed.
To keep that fixture, those tests must ask for `other_run="replace"` themselves. So must most of `test_kept_numbers.py`, whose helper mirrors a new model each time. The other files were not run.

## Four old scripts

The testers' scripts for these bugs no longer ran. Each was ported with its assertion unchanged, and run once on the real programs. We did not run the ports on the old, faulty versions.

| bug | what the port changes | result |
|---|---|---|
| [109](bugs/109-refilled-release-served-early.md) | A lost release now stays live in its region, so the wait for the backup's rows names `base`. | Passed. The host refused the release until it had all of it. |
| 116 | It waits for the backlog, as step 1 of the manual now does. | Passed, from `8be687e0`. All 234 lookups were answered. |
| 138 | Checkpoints come half as often, so the restart comes twice as late. | **Failed:** the log reached 4.7 times the checkpoints, against the script's 3. |
| 252 | Blocks take 1.65 times the bytes, so the host's card grew with them, to 5,000 kbit/s. | Passed. The host was 1 s stale 5 s after its pause. |

The limit of 138 dates from a manual that promised twice the checkpoints. Today's lets the log grow to four times the rows if the disk has room, and with no restart it reached 4.3 times. The run above had six restarts.
So a crash no longer doubles the log, which was the bug. But the old promise was weakened, and the log passes even the new figure a little.
