# CI on crowded cores

One run of CI once had 16 failures on a slow machine, and was only run again (K194). So `7467bf4e` was checked while seven other jobs built and tested on about a quarter of the same 32 cores. The load average was 140 to 170. That is less than the third that we had meant to take away, and it was not steady.

It took 1,483 s, where `c18d1f92` took 1,298 on an idle machine. 6,928 tests passed and two failed, neither for lack of time.

| test | cause | change |
|---|---|---|
| `TestAnOriginNodeWithAFullDiskExitsAndLosesNothing` | It moves a folder to a disk of 2 MB, which the new `reserved-room` does not fit. It failed every time. | It leaves that file out. |
| `test_the_rest_of_a_bulk_batch_does_not_land_over_a_handlers_publish[100]` | It required a delete's version to be that of no other row. But rows share a version if they share a log entry, and groups number theirs alike. | It judges the deleted row by itself, and now also requires each other row to be served at the version that the batch was told. |

A model that made neither change read both, and ran neither. It judged both as strict. The first has the same assertions, and the file that it leaves out holds no data. The second keeps both orders, and its comparison with the served versions catches another row being told the delete's.
