# Some tests were deleted, or never run by CI

**Fixed.** Found by a model that read the changes to tests between `8be687e0` and `172943cd`. The bugs behind the four expected failures are still open.

| what was missing | cause | fix |
|---|---|---|
| `TestSealsAreSavedWhenRowsWaitForThemAndSeldomOtherwise`, the only test of `holdForSeals` | An unrelated revert, 54f4e057, took it along. | It is back unchanged, and passes. It catches the new mutant `rows-do-not-wait-for-their-seal`. |
| `test_fenced_lane.py` | It lay above the two folders that the suites search. | It is in `python/tests/client`, and passes. |
| Four expected failures | 963a4d29 put their faults outside the fault model, and deleted them. | They are back, and all still fail. Their controls pass. |

A count of names had found three. The fourth had kept its name, and lost its failing case.

- [Rolled-back machines](rolled-back-while-running.md): `TestALossIsSeenThoughRolledBackMachinesIssueItsVersionAgain`, `TestALossIsSeenThoughOnlyAHostIsAheadOfClocksThatStayBack`
  and `TestAMemberFromAnotherFutureKeepsItsRowsThoughItReturnsAfterATrim`. In each an outsider does speak, so the fault model's argument does not cover them.
- [A crash before a save](host-crashes-before-its-save.md): `TestAHostKeepsTheLastCopyThroughACrashBeforeItsSave`.

**Tests.** `TestEveryTestIsInASuite` holds every file of tests, and every Go test's name, against the suites. It exempts the GPU's tests, and the chart's, which one command runs whole.
`TestCIRunsEverySuite` holds the suites against `.ci/run`. They failed with the Python file in its old place, with a stray name under the tag `s3`, and with `deploy` left out. They take about 8 s.
