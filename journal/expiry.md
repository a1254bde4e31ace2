# Expiry

## The problem

Ids come and go, and a row that is never trained again took memory on every node for ever. A `ttl` must delete those, and never a row that is still trained, nor a whole table whose trainer has died.

## How old is a row?

| Option | Against |
|---|---|
| Read its version as a time | A wall clock that jumps a month empties the table. So does a trainer that is dead for a month |
| A time of last publish in each row | 4 bytes a row on three members, and a write for each publish that changes nothing |
| **Markers in the log: (time trained, version)** | Rows expire in steps of a sixteenth of the `ttl` |

Only the markers were built. A table has about 17 in each group.

## Rows that are trained but do not change

The origin leaves such a row its version. The plan was to give it a new one when it is older than half the `ttl`. That is wrong:
a row that is published at 0.49 of the `ttl` is left alone, and expires 0.51 after its last publish. Adding the half to the `ttl` mends that, until somebody shortens the `ttl`.

The rule is now that a row gets a new version at its first publish after each marker. Then "version at most V" means exactly "not published since the marker", for any `ttl`, past or present.
A retry must not use that rule, or it would report a version that the row does not have.

Three places dropped unchanged rows:

| Place | Now |
|---|---|
| The ledger, for rounded tables | The rule above |
| The mirror, for exact tables | It sends every row whose own weights moved. `Grid.has_ttl` tells it, since grids already reach running publishers. The ledger drops the repeats, so that the links do not pay |
| `freshet import` | It publishes the rows that it found right too |

## The clock

A leader's tick carries training time from its monotonic clock, and names the tick that it follows. It carries no more than has passed since the leader saw that one applied.
So a repeated or late tick is void, and between two markers the clock is never faster than real time.

- **Each group by its own publishes** was the first design. A table whose few trained rows lie in one group would never expire in the others. So nodes ask each other when they last acknowledged training.
  The same answer has their `ttl`, which gave the majority rule for nothing: `30m` for `30d` in one file deletes no row.
- **A pause counts only once a publish has ended it,** and only up to a tenth of the `ttl`. A fixed minute would stop the clock of a trainer that publishes hourly.
- **Only acknowledged publishes count,** or a fenced trainer's retries would run the clock.

An override raises every row's version above all markers, so all rows get a new `ttl`. Going by the version before the override was rejected: the lost publishes may have trained any row.

## The operator's word

The share is judged in each group. Against the whole table, groups whose markers fall a moment apart would each pass with a sixth of the rows.
Leave to delete is an entry in the log, whether the leader or the operator gives it, so a new leader finishes a sweep unasked.
A table in which no id is trained twice loses a seventeenth at each marker. The default of 0.25 is four times that.

## Not done

A restarted mirror publishes its expired rows again. Leaving out the rows that the origin lacks would lose those of an interrupted first publish. [A record that told those apart](bugs/1250-expired-rows-and-restarts.md) lost other rows, and was undone.

## Cost

`BenchmarkExpiry`: 2 million rows of 256 bytes, on one core of a busy AMD EPYC. Two runs.

| Step | ns for each row |
|---|---|
| Counting | 166, 197 |
| Finding and deleting, without feeds | 1,271, 1,254 |

3 TB is 12 billion rows. With a `ttl` of 30 days, 32 scans of those take 0.03 cores in all. So the scan was not tuned.

## Tests

`TestExpiryUnderFaults` draws expiry beside the group simulation's faults, with entries that are lost, repeated and late. On 150 seeds 11,816 rows expired, and none early.
Its first form failed 9 of 24 seeds by its own fault: it went on training while the simulation waited for an idle log.

The lab's `chaos` trains a table with a `ttl` of 5 s. It has been run only on two cores. With four regions they were 99% busy, the origin lost its leaders, and the run was void.
With `--size 8MB --budget-scale 8 --regions 1 --shards 1 --speed 4 --warm-up 30s --measure 8m`, 117 rows expired through 35 faults, and none early.
That run failed all the same, with 140,262 failed lookups and a drain that did not end in time: the origin had a cold start while a relay of the only region was down.
The commit before expiry had 139,131 failed lookups there.
With `--size 4MB --budget-scale 8 --shards 1 --partitions 6 --speed 2 --warm-up 20s --measure 3m`, 219 rows expired in four regions through 41 faults. No promise was broken, and 28,585 looked-up rows failed.
That run missed one expectation: `ready_after_s` was not measured. Its quiet end was only 18 real seconds.

One expectation changed. In `e2e/access_test.go`, origin nodes may now call `BulkService/Reserve`, since leaders ask the pacer for room.
