# Steering the grid

**Problem.** `precision: auto` must find the grid of least `weighted_error`: rounding's error plus ten times that of waiting. The best grid is sharp.
On the reference workload at half the budget, half a doubling finer costs six times the error, and a third of one coarser nearly twice.
And a mistake lasts, since a cold row that was rounded coarsely stays so.

## Four controllers

| | what it does |
|---|---|
| backlog | Goes coarser while over 0.8 s of bytes are offered or waiting, and otherwise finer. |
| errors | Steers ten times the error of waiting towards a quarter of rounding's. It is told the true error, which no real node knows. |
| load | Predicts the bytes of each grid, and takes the finest that fills at most 85% of the link. |
| **predict** | Predicts the bytes and both errors of each grid, and takes the least cost. |

They ran in [a simulated world](../internal/publishing/precision/world_test.go) with the real rounding, order of rows and coder, 130,000 rows, and no latency.
Figures are `weighted_error` ×1e-6 in minutes 30 to 60, for one seed. The first two had one setting of their gains each, so they could be tuned further.
The trial is in 8989608, and was removed in caf1171: `go test ./internal/publishing/precision -run Trial -trial -v` in the commit before that.

| | backlog | errors | load | predict |
|---|---|---|---|---|
| the whole budget | 4.1 | **1.8** | 3.1 | 1.9 |
| half | 104 | 44 | 74 | **31** |
| a quarter | 602 | 485 | **479** | 491 |
| the budget falls by a fifth | 8.2 | 6.0 | 6.9 | **5.8** |
| the rows that are read most are seldom written | 2.3 | 2.2 | 1.9 | **1.2** |
| a trainer that publishes every 45 s | 131 | 185 | 197 | **117** |
| the worst row after the budget falls | 2 s | 78 s | 0 s | 2 s |
| moves in those 30 minutes, at the whole budget | 180 | 180 | 1 | 0 |
| the coarsest step after a cut of 10 minutes | 2^-7 | 2^-7 | 2^-10.8 | 2^-11 |

Both feedback controllers take a cut for a thin link, and go to the limit. That does clear the backlog sooner (240 against 610 in the next half hour),
but every other region would get the coarse rows too, and keep the cold ones. `errors` also holds the link at 99%, where any disturbance ages cold rows.
`load` is steady, but its slack costs 2.4 times the error at half the budget, where rounding is dear. We kept `predict`.

## How it predicts

- **From the budgets, and not from the link.** The routes say which budget fills first. No backlog enters, so no cut or catch-up can move the grid.
- **Writes are sampled, and not rows.** A sample has the old value, the new one, and the feed's estimates of the row's rates.
- **The origin sees only rounded values.** A weight that moves by a hundredth of a step seems to move ten times as far. [`TrueChange`](../internal/publishing/tradeoff/bits.go) undoes that.
- **The real coder codes the samples,** and so corrects the ideal code length. In the simulated world the predicted load is within 1% of the real one.
  In the lab it is 1 to 2% low at speed 10, and about 4% low at 256 MB and speed 1, where pings weigh more.
- **Slack is not a setting.** The cost is a mean over rooms a few percent either side of the budget. So the link is about 93% full where rounding is cheap, and over 100% where it is dear.
- **Tables share one price for a byte,** by their reads and weights. Exact and dense tables are load.

## What we got wrong

**An urgent row does not go at once on a full link.** The model let it, as the index would. But partitions take turns, and in the lab that costs every row seconds.
On `trending` the first version (6aa55e8) therefore chose to fill the link 1.19 times over, and got 125 where a fixed 2^-10 got 30, and exact rows 182.
A full link now costs every row a thousandth of the target. Two runs then gave 18 and 57, on a machine too busy to tell them apart from 30.

**That cost was first a mean over the samples.** In the first minutes one cold row that was written twice swamped it, and the grid at half the budget stuck at 2^-8.5. It is now a median.

**Rows that leave a coarser grid cost more, once.** Counted as steady, they made every grid look dearer after a move towards fine.

**Hysteresis must be lopsided.** With 2% either way, the recommender's grids at times moved every second. Coarser now takes a gain of 8%, and finer 3% for six periods in a row.

## What is not training

Rows marked `bulk` are never counted. For loads that nobody marks, [the history](../internal/publishing/precision/recent_writes.go) has three rules.
Nothing counts until some row is rewritten a second time. A period with three times the bytes of any before it is left out, for up to a fifth of the target.
New rows count up to twice their median number. They cannot be ignored altogether: in the recommender they are most of the early load.
A silence stops the history, unless another was about as long, in which case the trainer publishes in bursts.

## In the lab

Single runs with one region, on a machine that was overloaded. Errors are ×1e-6.

| `direct` | size, speed | minutes | step | mean s | worst s | `total_error` |
|---|---|---|---|---|---|---|
| the whole budget | 256 MB, 1 | 10 to 14 | 2^-10.8 | 0.05 | 1 | 3.2 |
| half | 512 MB, 1 | 10 to 14 | 2^-9.0 | 0.50 | 277 | 35.6 |
| half | 256 MB, 1 | 10 to 14 | 2^-8.9 | 0.78 | 196 | 39.2 |
| the budget falls by a fifth | 128 MB, 10 | all 30 | 2^-10.0 | 0.09 | 26 | 7.9 |

## What it misses

- **At half the budget it is finer than the best.** The model puts a full link's cost at 0.6 s a row, and small lab clusters pay about 2.5 s. At 128 MB, 2^-8.5 gave a
  `weighted_error` of 70 and a `total_error` of 61, against 80 and 42 at 2^-8.8. We did not fit the constant to the lab: turns shrink as links grow, and the target is a `total_error` of 50.
- At 128 MB and speed 1, half the budget is 213 kbit/s. Headers and pings then take so much that `total_error` was 59 after six minutes.
- A link that is slower than its budget, or a region that is fed round a lost link, makes rows wait as they do in an exact table.
- A table that only ever gains rows, with no other in training, looks like a first load and stays exact.
- The wait of new and deleted rows is not counted as error, and dense layers are counted as if none were ever merged.
- A shared egress pays for every region's pings, and the model counts one region's.
