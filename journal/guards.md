# Guards

## The problem

A trial set every weight of a table to 60,000. Hosts served that within a second, and status said "All is well". The origin refused only NaN and infinity.

## Where to check

| Option | For | Against |
|---|---|---|
| In the clients | No CPU at the origin. A whole batch can be refused | Written twice, skipped by plain gRPC callers, and a client does not have the old row |
| When the entry is applied | The move is exact, and retries are known | Three times the CPU. A member that replays over a checkpoint which ran ahead has other old rows, and would decide otherwise |
| **On the leader, before it proposes** | Once for each row, and no replay depends on it | It sees neither the requests in flight nor the writers' receipts |

Only the last was built. Its two blind spots both give wrong refusals:

1. Thirty steps of 1.0 are in flight together under a `max_move` of 1.5. All but the first are too far from the applied row.
2. A publish took effect, its answer was lost, and the row has moved on. The retry is refused, and the trainer believes that a published row was not.

One thing cures both, and costs nothing until a limit seems broken. The leader then puts a *retry query* in the log: the publish's head, without rows.
It follows the writer's earlier requests, so when it has been applied they have too, and it answers from the receipts.
A retry goes through. Anything else is measured again, and only then refused. A trainer that runs near its limit is slowed to one commit for each few requests.

A Raft barrier was the first idea. It does not cover requests that wait in the merge queue or are uncommitted, and the receipts cannot be read off the ledger's lane.
The query also tells a replaced trainer that it is fenced, where the guard would have blamed its rows.

What remains is a wrong pass: two requests in flight are each measured from the applied row, and may be twice the limit apart. Closing that needs a map of all rows in flight, at a cost for every row.

A request is refused whole. Dropping its bad rows would change its fingerprint, so that a retry could get `ErrReused`.

## Where the limits live

In each origin node's file, like `precision`, and not in the catalog. No answer depends on them and no relay needs them. A wrong file refuses loudly and loses nothing.
Status has `limits_differ`. `max_step` was taken by `precision: auto`, hence `max_move`.

## Noticing a change of scale

| Option | Why not |
|---|---|
| A sample of the stored rows, each second | A minute of bad training touches about 6% of the model, so the median does not move |
| The norm of recent writes, against that of the last minutes | The writes are of other rows from minute to minute. A first load is followed by popular rows, which are larger |
| **Each sampled write against the row that it replaces** | Chosen. It misses growth of under tenfold for each publish |

The first two were rejected on paper. The rule is the median of the last 31 ratios. One write in 512 is sampled, and the first 256 of each second, so that a small table is watched too.
Rows that were zero are left out: a model that starts at zero would otherwise warn at once.

## A trap

A tower's layouts and seals are rows of its dense table, made of 0s and 1s. Their norms are 8 and more whatever the model does, so a tight limit would refuse the mirror's bookkeeping.
Ids from 2^63 − 2^32 to 2^63 − 1 of a dense table are not checked.

## Cost

`BenchmarkGuards`: requests of 1,024 fp16 rows of 128 weights, drawn from a table of 512 MB, on one core of a busy AMD EPYC. Two runs.

| Check | ns for each row |
|---|---|
| The sample, which is always on | 4.1, 4.1 |
| `max_norm` | 59, 57 |
| `max_move` | 495, 478 |

`max_move` reads and checksums a cold row. It prefetches in batches, as a commit does.
