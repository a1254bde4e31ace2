# An edit between two updates raises

**The problem.** With no blocks, a mirror copies weights as the next training pass begins. An edit before that pass may be the end of the last update, as a clamp is, or noise for the next.
The mirror guessed which, from samples of 4,096 weights and six tuned constants. Bugs [199](bugs/199-perturbed-weights.md) and [572](bugs/572-noise-through-every-other-step.md) published noise, and 472, 560 and [574](bugs/574-centring-trainer-is-refused.md) stopped sound trainers. Each fix caused the next bug.

No guess can be right. One loop adds noise, steps and takes the noise off. Another makes the same writes and means the noisy weights.

**The rule.** A pass copies only weights that a step has left or that the trainer has declared, by a block, a `mark`, a `flush` or `edits="publish"`. Otherwise it raises first.

## Options

| option | outcome |
|---|---|
| Require blocks of every trainer | It is sound, and breaks the README's loop, which edits nothing. |
| Only count writes, also through `.data` | A throw-away trial passed 199's test. It cannot see NumPy, compiled code, or an alias from before `attach`. |
| Only compare values | Taking noise off and putting the same noise on can restore every bit. |
| **Count and compare** | Chosen. `test_the_least_noise_on_one_weight_is_not_published` adds 1e-30 to one weight in five ways. |
| Refuse every write outside a step | Not built. It would also stop a decay by hand before the step, and SAM written by hand, where nothing doubtful is ever copied. |

- **Aliases.** One version counter for all of a weight's `.data` aliases would need no list. It was not built, since autograd would then reject programs that save one alias and write through another. So the mirror keeps each alias, and adds up the counts of those that nobody else holds.
- **The first update.** The same uncounted noise, put on before the first step, never differs from what a step left. So the watch also runs from `attach` and `flush`. It goes by a checksum there, because a copy of the model may not fit, and not by counts, because wrapping a model in `DistributedDataParallel` can write the same values again.
- **Several optimizers.** A step accounts only for its own parameters. Otherwise the second optimizer's step would hide noise on the first's.
- **`max_norm`.** The samples left such embeddings out. Now each call that the mirror hears may write once.
- **Buffers** stay outside the rule: a training-mode call under `no_grad` rightly changes BatchNorm's.

**Deleted:** `samples.py`, and the holding back of doubted copies in the sender.

**Other rows** than the gradient's have [checksums](bugs/761-noise-on-untrained-rows.md).

**What it cannot see.** A false declaration. Noise that goes on after a pass has begun and stays through the next pass, which is then what the trainer trains on.

## Cost

`python python/bench/torch_step.py --seconds 6`, with no blocks and one thread, on three cores that the cluster shared. The machine's load average was near 90. Each figure is one run, in milliseconds a step, without and with a mirror.

| optimizer | rows | samples, earlier | samples, just after | count and compare |
|---|---|---|---|---|
| sparse SGD | 20,000 | 5.6, 6.3 | 5.1, 9.0 | 5.6, 9.7 |
| sparse SGD | 1,000,000 | 5.8, 9.8 | 6.4, 10.4 | 7.1, 10.5 |
| Adam | 20,000 | 8.3, 10.7 | 10.5, 13.8 | 11.0, 13.9 |
| Adam | 1,000,000 | 766, 907 | 973, 937 | 1,090, 1,098 |

The two runs of the old code differ by more than old and new do, so this shows only that there is no large loss. Under a dense optimizer the new copy is of the whole table, as large as its gradient.
`attach` took 0.1 to 0.2 s for the small models, against at most 0.1 s: it now searches the heap, and asks the origin more. Nothing was measured on a GPU.

## State that no row carries

- **A buffer that is not persistent** is compared with its value at `attach`, on the mirror's thread, as integer buffers are. The manual had recommended such buffers for counters, so `unpublished` lists those that may change.
  One that was changed before `attach` is not seen, nor is a plain attribute. Comparing attributes would stop every module that keeps its last loss or a count of calls.
- **Layers that merge in `eval()`** are refused if they are in different modes. Recording each layer's mode would have changed the stored tags, for a tower that can as well be split over two tables.
- **`DECOUPLE_GLOBAL`** is refused, since the decay of each row waits in the optimizer until the row is next used.

## Tests that changed

The three unit tests of the samples' thresholds became `test_noise_that_comes_off_before_a_clean_step_is_seen` and `test_declared_edits_that_cancel_out_are_no_noise`, on real mirrors.
Tests of sound loops that edit after a step now give `edits="publish"`, and assert what they did. Two that hid an edit from the marks make it within an update, and one through NumPy.
