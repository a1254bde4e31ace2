# Tries at breaking the mirror, the import and the ranker

[Safe moments](copying-at-safe-moments.md), [strict imports](importing-what-the-files-say.md) and [the ranker's checks](scoring-as-the-trainer.md) had only the tests that were written with them.
These tries used them as an ordinary program would, against a local cluster, on the CPU. Each fix below has a test that failed without it. No test was replaced or deleted.

## Training loops

Each of 41 loops recorded its weights between updates. Every acknowledged row was compared with those, bit for bit, and so was the latest of each row before and after `close`.
The watchdog's period was cut from 10 s to 0.08 s, so that a needless refusal would show.

These published only whole weights, and were at most one update behind before `close`: accumulation, clipping or decay after the step, two optimizers, Muon, `AveragedModel`,
`F.embedding` and `weight[ids]`, reentrant checkpointing, steps inside the backward pass, LBFGS, adversarial perturbation of rows, `load_state_dict`, evaluation with other weights,
autocast, a traced model, a compiled model or whole step, ZeRO, schedule-free AdamW, transformers' `Trainer` and Lightning.
With two DDP ranks and sparse gradients, the host had the rows of both ranks with no flush.

| fault | cause | fix |
|---|---|---|
| Weights that were swapped in for an evaluation were published, if that took gradients. | Any backward pass after a step was a safe moment. | It is none if a mirrored module has left training mode since the step. A model that always trains in `eval()` still works. |
| One long step of LBFGS raised. | The watchdog counted each call of the closure. | It counts no backward pass inside a step. |
| A loop that calls its modules one by one raised, while a listed optimizer waited for a later phase. | Each module's call waited for a call of the other. | Calls since the step add up. |
| A moving average that was attached with no optimizer stayed unpublished, in silence. | The steps of the model that it follows counted for nothing. | Any step on the trainer's thread wakes the watchdog. |

| left as it is | why |
|---|---|
| Updates with no step and no backward pass, as in alternating least squares, wait for `close` in silence. | Nothing of the mirror runs on the trainer's thread. Hearing `no_grad` forward passes would stop long evaluations that swap weights. |
| Under Lightning, an optimizer from outside PyTorch, such as transformers' Adafactor, is refused. | Lightning always gives a closure. A block in `optimizer_step` works, and the manual now shows it. The start of a repeated step with a closure might serve as a safe moment, and was not built. |
| A loop that calls no module raises if a listed optimizer sits its updates out. So does one that uses `torch.func.grad`. | The first looks like half an update, and the second has no pass that a hook can use. The error names the remedy. |
| Rows that move through `.data`, as in a handwritten moving average, wait for the sweep. | The manual says so. |

## Files

Seventeen files had ids or scales under various names, or lacked a table. Eight passed the import's checks with their rows numbered from 0:

| beside the weights | now refused because |
|---|---|
| `known_users` or `userIds`, one short because of a padding row; pairs of id and row | it has an entry for over half of the rows |
| `user2idx`, a map from ids to rows | it is longer than the table, and no element is beyond the table's end |
| `user_ids` as `F64`; `ids` as `U8` | it has a word for ids, and an element for each row |
| `u_ids`, with the matrices `u_embeddings` and `u_context`, of which both or only the second are imported | the matrix is named after the ids. Only the first used to count. |

The price is that a table of very few rows makes more integer tensors suspect. `--ignore` settles that. A list for under half of the rows, with no word for ids in its name, still passes.
So does a map among a dense table's own buffers, which the ranker must have too. A checkpoint's folder from transformers' `Trainer` passed as it was.

## Rankers

| fault | fix |
|---|---|
| The order of columns was checked only in collections that had a mirrored table, so a tower over imported tables went unchecked. | With a tower, all collections are checked. |
| A weighted TorchRec collection in fp16 failed inside `embedding_bag`, with no table's name. | Rows are promoted to the type of `per_sample_weights`. |

**The limits on rounding do not bound scores.** This is the root mean square error of 300 scores, as a share of their deviation. The towers were untrained.

| tower | int8 | bf16 | fp16 |
|---|---|---|---|
| 16-512-256-1 | 3.4% | 0.4% | 0.04% |
| a transformer's layer | 1.4% | 0.2% | 0.02% |
| `Linear(16, 1)`, with a small weight for an input whose deviation is 1,000 | **21%** | 0.1% | 0.03% |
| 16-64-1, with an input whose mean is 2,000 | **541%** | **41%** | 5.9% |
| 16-1024-64-1 with LayerNorm | refused | 0.3% | 0.04% |
| a persistent table of sines, or `spectral_norm` | refused | refused | refused |

No check of weights can see the inputs. Only refusing every lossy table for a module would close this, and that would stop the towers of the first two lines. The manual now states the limit.
The last line's refusals are probably needless in fp16, but nothing tells such a buffer from the edges of buckets.

## Earlier programs and towers

The seven Python programs in the two READMEs of `8be687e0` ran with only their addresses changed, and both rankers scored as their trainers did, bit for bit.
`migrate_dense` made plain numbers loadable, also given a compiled module. It refused to describe them again as another module's, and to redescribe a mirrored tower.

## What was left, taken up again

| case | options | outcome |
|---|---|---|
| Ids for under half of the rows, under an odd name | Suspect every integer tensor; or only one with no number twice. | The second, since labels and lengths repeat. The offsets of a model's fields now need `--ignore` too. |
| Updates with no step and no backward pass | Let the mirror's thread watch the tensors' counts of edits; swap a parameter's class for one that raises; hear `no_grad` calls. | The last, but only while no optimizer is listed or has stepped, so that an ordinary trainer's long evaluation may still swap weights. The first misses `.data`, breaks the rule that no other thread touches the model, and could raise only from the `flush` that would have put things right. The second changes pickles and compiled guards. Code that calls nothing is in the fault model. |
| The order of a sharded trainer's columns, in an import | A flag by which the operator vouches for it. | Not built: it would check nothing. The files are the same for either order, so it is in the fault model. |
| A tower with raw inputs, in a table that rounds | Refuse `int8` and grids for modules; judge each weight of a one-row first layer; score the first request twice, with noise. | None. The first stops stored towers from loading. The second would refuse about half of all harmless `Linear(16, 1)`, by calculation. The third makes a ranker's first request fail on a guess. The rounding is the user's own choice, and its limit stays in the guarantees. |

One test changed. The case `unrelated integers` had 5, 6, 7, 8 beside ten rows, which is just what a short list of ids looks like. That file is now among the refused, and the case has integers that repeat.
