# Rounding real gradients

**The question.** The lab counts squared error on made-up steps. Does `auto` also give better predictions, on models that PyTorch trains,
than what a user could do before: serve bf16 or int8 through the same link?

[The example](../python/examples/recommender.py) replays the 100K snapshot of MovieTweetings in 120 s through 300 kbit/s, into real clusters that start empty.
It has [three models](../python/examples/models.py) with rows of 32 weights: `factors` (matrix factorisation), `dlrm` (a dense tower over three tables)
and `normalised` (a tower over rows scaled to length 1). Every setting was the example's default, and `auto` was told nothing.

    python python/examples/recommender.py ratings.dat --model dlrm --seed 1 --compare auto --compare int8

## Through the link

Log loss above the live model's, ×1e-4, for seeds 1, 2 and 3, at `fcc52a6`. The live models' own are 0.570, 0.571 and 0.582.

| | `factors` | `dlrm` | `normalised` |
|---|---|---|---|
| snapshots | 491, 490, 489 | 612, 608, 613 | 578, 570, 571 |
| exact fp16, oldest first | 181, 180, 181 | 310, 314, 314 | 273, 261, 256 |
| exact fp16 | 136, 148, 146 | 235, 247, 235 | 223, 204, 209 |
| bf16 | 97, 92, 90 | 178, 168, 160 | 143, 154, 139 |
| int8 | 47, 45, 44 | 171, 170, 160 | 152, 141, 139 |
| **fp16 with `auto`** | **16, 13, 13** | **109, 105, 104** | **85, 85, 81** |
| exact fp16, no budget | 0, 2, 0 | 13, 9, 12 | 4, 2, 5 |

The target was that `auto` be below int8 on `factors`. It is, and neither bf16 nor int8 won any of the nine runs.
Eighteen clusters shared 32 cores, and no replay fell over 1.4 s behind its pace; the example warns at 2.4 s.

**Why the towers gain less.** They train a third table through the same link. Late in a run, status showed all three tables held at their coarsest step,
with 1,200 to 1,800 rows waiting. `factors` had 49 waiting, and was not held. All three lose most in the first half, while the empty cluster fills:
`auto` has 21 and 7 in the two halves on `factors`, 147 and 64 on `dlrm`, and 112 and 56 on `normalised`.

## Rounding alone

Is that loss waiting, or rounding? With no cluster, we scored each batch with the live model's rows rounded to a share of their table's RMS,
taken over the rows trained so far. Untrained rows were zero on both sides, as a ranker sees them.
This is the log loss that rounding adds, **×1e-6**, as the mean of the three seeds: with the rule that holds a row's step to half of its own RMS; and without.

| step | `factors` | `dlrm` | `normalised` |
|---|---|---|---|
| RMS/32 | -1; -1 | 0; 0 | -1; -1 |
| RMS/16 | 3; 3 | 5; 5 | 4; 4 |
| **RMS/8, the default limit** | 0; -1 | -3; -3 | -5; -5 |
| RMS/4 | 0; 4 | 4; 4 | 26; 24 |
| RMS/2 | 41; 50 | 22; 42 | 117; 47 |
| RMS | 28; 168 | 43; 140 | 110; 275 |

Up to the limit, no single run moved by more than 11e-6 either way, and nor did the formats' own rounding in bf16 or int8.
That is under 1% of what `auto` loses through the link. **So the loss is all but entirely waiting.**

**The rule for small rows made no difference that we can measure at the limit.** It touched 5%, 3% and none of the rows looked up.
We expected it to matter most on `normalised`, but its rows start at a third of the table's final RMS, so none is small enough.
At a step of a whole RMS the rule saves 60 to 85% of the cost. At RMS/2 it made `normalised` worse on all three seeds, and we do not know why.

**The default limit is cautious for these models.** Afterwards we tried `max_step: 2^-6` on all three tables, which is a quarter to just over half of their RMS.
In one run each, on seed 1, `dlrm` lost 57e-4 in place of 109, and `normalised` 29 in place of 85.
That is tuning in hindsight, and the default stays: it has to be safe for a model that nobody has scored.

## What it does not show

It is one data set, one budget and one optimiser, Adagrad. The models are weak, and most of their weights hardly matter, which flatters coarse steps.
With a link that has room for bf16 or int8 the gap must close. Hosts hold half as many bytes with int8, and `auto` saves them none.
