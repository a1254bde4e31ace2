# A cheaper Python publisher, mirror and import

The targets were five times `8be687e0`'s rate for one Python publisher and for an import, and 1.05 for a mirrored step. **All three are missed.**

## The publisher

Five times would be 2.7 million rows a second. The origin takes 9 µs for each, so that needs 24 cores for six groups, each of which applies its entries on one.

| change | what it gains alone |
|---|---|
| Round to fp16 by integer and float vector operations, in blocks that fit the cache | 0.25 µs a row of 128, from `astype`'s 0.58. It also finds weights that are not finite. On the whole matrix at once it took 0.76. |
| Pack rows as slices of one sorted copy, without the protobuf library | Not measured alone |
| Lanes with no threads: gRPC's sender pulls their requests, and one router gives them calls | Not measured alone. It removes two threads for each group. |
| Requests that wait share one message | Not measured alone |

A C extension would round with one instruction for eight weights. It was not built: the package would need a compiler or a wheel for each platform, and NumPy is now only 24% of the profile.
The kernel has 29%, the interpreter 20%, libc 13% and gRPC 11%. A socket without gRPC is the next thing to try.

`python/bench/publishing.py --seconds 5`, on 32 otherwise quiet cores, in turn. The newer code is `a9967366` with the import's change below.

| | `8be687e0`: thousand rows a second | publisher's µs a row | newer: thousand rows a second | publisher's µs a row |
|---|---|---|---|---|
| exact | 645, 539, 536 | 2.22, 2.58, 2.64 | 819, 830, 759 | 1.66, 1.67, 1.76 |
| `auto` | 412, 425, 599 | 3.15, 3.05, 2.36 | 906, 700, 923 | 1.49, 1.91, 1.53 |
| `--groups 48` | 279 | 5.27 | 695 | 2.03 |
| `--batch 200` | 37 | 41.7 | 59 | 25.0 |

`auto` had chosen no step by the end of any run, so those rows do not time the rounding to a grid.

## The mirror

The benchmark used to run a plain and a mirrored model in turn, and gave 1.01 to 1.32. Now two processes run at once, and then swap roles.
`torchrec_step.py --turns 8`, one run each on 32 cores:

| commit | plain; mirrored, ms | ratio | most behind, s |
|---|---|---|---|
| `09d9d624` | 152.9; 182.4 and 151.4; 162.6 | 1.130 ± 0.034 | 1.45 |
| `520dbc8b` | 156.9; 157.3 and 144.5; 163.8 | 1.065 ± 0.023 | 1.24 |

The margin is two standard errors of the turns. It assumes that a process keeps its own speed, which differed by 6% between the two, through both halves.

## The import

A first load no longer copies its rows twice to pick them, and twelve chunks are in flight in place of six. Neither was measured alone.
`BenchmarkImport -size 4000` gave 125 and 143 MB/s, against `8be687e0`'s 62 and 97, on a host that kept the cores waiting for part of the time.
The tool takes 13 CPU seconds a gigabyte, from 19 to 20, and the origin 70 to 75, from 110 to 136. In a smaller, profiled run, making huge pages took a tenth of all CPU, inside the insertion of rows.

## Tests that changed

| test | change |
|---|---|
| `test_lane.py`, `test_fenced_lane.py`, and the first of `test_damaged_rows.py` | They call the lane's methods in place of a stand-in for its stream. Damage on the way is also a shared scenario. |
| the second of `test_damaged_rows.py` | A bit that flips in the copy now raises before anything is sent, where it used to fail the origin's check. |
| `test_late_requests.py`, `test_rows_on_their_way.py` | They hold requests by the fixture `hold_requests`, and deliver them by `PublishToGroup`. Their assertions are the same. |
