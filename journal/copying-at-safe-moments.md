# The trainer copies its own weights, at safe moments

## The problem

The mirror's thread used to read the live model whenever no optimizer was stepping. It could not know that the trainer had finished, so it guessed: from hooks, from other threads' stacks,
from a replaced `step`, from gradients, and from 0.1 s of stillness. Four bugs stayed open, each with an argument that no fix was possible:
[half a row](bugs/half-a-row-by-hand.md), [`resize_`](bugs/resized-during-a-read.md), [a wrapper's step](bugs/wrapper-without-hooks.md) and [two edits](bugs/two-edits-between-two-optimizers.md). A review found more:

| finding | evidence |
|---|---|
| The thread read on the default CUDA stream, unordered with a trainer on another. | read in PyTorch's source |
| A CUDA graph's replay calls no hook. | emulated: 85% of rows behind after 3 s |
| `TrainPipelineSemiSync` looks rows up a step before it trains them. | 476 of 10,000 rows missed until the sweep |
| `close` succeeded with an earlier, larger model's rows still served, or with old weights under `initial=False`. | 40 of 40 rows |
| `freshet.torchrec.attach` added TorchRec's tracker, which failed the next forward pass of some models, even after a refusal. | 2 of 2 models |

## The decision

Only the trainer reads weights, and only where its own behaviour shows that an update is over. The thread gets copies. `torch/{wrappers,updates,sharing,stacks}.py` are gone.

**The price is an idle trainer's last step.** After `optimizer.step()`, a trainer that is idle and one that is about to clip its weights have made the same calls. So that step waits for the next forward pass.

### Where an update ends

| option | outcome |
|---|---|
| A new call in every loop | Rejected: existing programs would stop publishing. |
| Copy in the optimizer's hook, and publish that copy after some idle seconds | Rejected. It covers the idle trainer, but is the old guess with a longer timeout. |
| Any forward pass | Rejected. Evaluations swap in moving averages through `.data`, which leaves no trace. |
| A forward hook on each module | Rejected. It is pickled, copied and scripted with the model, and breaks `fullgraph=True`. |
| **One global forward hook, present only from a step to the next training forward pass** | Chosen. It hears a compiled module before the compiled code starts. |
| **The first gradient of the next backward pass** | Added, for compiled functions and models that call no module. It counts only if all listed optimizers have stepped since the last backward pass. |

One look at a stack remains, the trainer's own: a forward pass inside a foreign optimizer's `step` is refused. So does the check for a signal's handler, since `flush` may be called there.

An error for "many steps and no safe moment" would stop a long accumulation of gradients. The watchdog instead compares two checksums of the weights, 10 s apart, and only while no safe moment comes.

### What a safe moment copies

| option | outcome |
|---|---|
| Copy once in `every` seconds | Rejected. A pause would leave up to a second of steps behind, and ten of the tower's, even with `mirror.step()`. |
| Keep a second copy of each table | Rejected: its memory is the model's. |
| **Copy the batch's rows at each moment, into 256 MiB; mark what does not fit** | Chosen. Ids and marks stay on the device. Only the overflow needs a `nonzero`, once in `every` seconds. |

Under Adam any row may move. A table that is cheap to copy is copied whole each time, and replaces its last copy. A larger one is copied once in `every` seconds.

### Rows of an earlier model

Deleting them unasked would keep a resumed trainer running, but a wrong table name or a shared table would then lose rows for good. So `attach` refuses, and names `extra_rows`.
Reading only the first id beyond the end would be cheaper than listing all, but misses an earlier model that published only its trained rows.

Under `initial=False` a tower now always goes out once. That made `LayoutRow.adopt`, which guessed the grid that had rounded the origin's tower, needless.

### TorchRec

Marking each lookup again after the next step fixes only a pipeline of depth one. A hook on the lookup's result fires when the fused kernel trains those rows, at any depth, and needs no tracker.
Tables that share a feature now get exact marks too, where they used to be compared whole.

## Costs

`python/bench/torch_step.py`, one run of each design, on three cores that the cluster shared, on a busy machine. The plain step itself differed by up to 20% between the two runs, so only the large Adam table shows a clear change.

| optimizer | rows | before: plain, mirrored (ms) | after: plain, mirrored (ms) | longest mirrored step: before, after (ms) |
|---|---|---|---|---|
| sparse SGD | 20,000 | 8.6, 11.1 | 7.1, 8.0 | 41, 52 |
| sparse SGD | 1,000,000 | 10.7, 13.6 | 9.8, 14.1 | 48, 73 |
| Adam | 20,000 | 15.3, 18.4 | 15.6, 20.7 | 59, 81 |
| Adam | 1,000,000 | 1,052, 1,534 | 1,133, 1,339 | 1,730, 1,556 |
| TorchRec | 20,000 | 9.9, 13.6 | 9.9, 13.2 | 75, 65 |
| TorchRec | 1,000,000 | 12.0, 20.8 | 10.5, 17.4 | 142, 131 |

The old design failed on the benchmark's TorchRec model with an `AttributeError` from the tracker, and was measured with that attribute supplied.
With a batch of 8 rows and a tower of six small tensors, the mirror adds 0.87 ms of the trainer thread's CPU time to a step, against 0.73 before. Much of it is walking and checking the modules, which could be cached.

In a check that stops training with no flush, 1.3 to 1.5% of rows stayed behind: the last batch. With `mirror.step()` none did, and none in TorchRec's three pipelines.

**No GPU was to be had.** The code for streams has run only against the model in `test_streams.py`, which fails without the wait for the trainer's stream, or for the copy's event.
Capturing a graph beside the mirror's thread, the hook on `replay`, and all of `python/tests/gpu` have never run.

## Wrong guesses

The old tests caught four faults in the first version:

- Any training forward pass ended the update of every table. Training a second tower between the two optimizers of the first published half of the first.
- An update counted as complete once each optimizer had stepped at some time. With no forward pass, `sys.exit` after first, second, first published a half.
- Only a mirrored module's forward pass counted, so a mirror of a moving average alone stood still.
- `torch.fx` calls global hooks while it traces, and the weights are then proxies.

## Tests that were replaced or deleted

All are under `python/tests/torch`.

| test | change | why |
|---|---|---|
| Those that wait for a bare step's weights, or for the sweep, with no further call | A forward pass, a `mark` or further steps come before the wait. Assertions are the same. | The last step now waits for a safe moment. |
| Those that edit rows, get Ctrl-C or an exception group, and expect the edit | The edit is in a block, or has a `mark` or a forward pass after it. | It could have been half an edit. |
| `test_a_signal_between_two_updates_loses_neither` | After a block or a forward pass as before. After a bare step it expects the error. | the same |
| Those that read `_stepping`, `_whole`, `_ended`, `_begin_step` or `revision` | They check what is published or copied. | Those are gone. |
| `test_steps_that_cannot_be_told_apart_are_refused_outside_a_step_of_the_mirror` | Now `test_steps_in_any_place_or_order_are_published_whole`. | They need no refusal. |
| `test_an_update_begins_with_its_first_optimizer_though_gradients_are_zeroed_in_place` | A case of `..._after_an_unusual_step`. | |
| The three `test_an_open_update_holds_back_no_...` and `..._freezes_no_tower_...` | Now `test_training_another_tower_ends_no_open_update` and `test_an_open_update_freezes_no_other_tower_in_silence`. | A tower that is abandoned between its two optimizers now holds the others back, and then raises. |
| `test_statistics_gathered_without_a_step_are_not_lost`, two `test_a_mirror_seals_...`, `torchrec_after_close.py`, `torchrec_two_mirrors.py` | They expect the model's own weights, or count rows from after a flush. | `initial=False` now publishes what the origin lacks. |
| `test_shared_memory.py`, `test_other_threads.py` | Deleted, for `test_no_other_thread_touches_the_model` and `test_a_weight_may_be_resized_or_shared_at_any_time`. | They paused the thread while it read the model or other threads' stacks. |
| `test_adopted_towers.py` | Deleted. | Nothing is adopted. |

## A first run on a GPU

`python/tests/gpu` ran once at `bbd4457b`, on an NVIDIA H200 with PyTorch 2.11. Seventeen tests passed, and three failed. No GPU could be had again, so neither explanation below was tried on one, and nor were the later changes to tracing.

- `test_a_step_in_a_block_does_not_wait_for_the_gpu[True]` and `test_only_an_edit_raises_though_it_is_still_queued_on_a_side_stream[False-True]` did not see their last update published. Each ends on the weights that the case before it had left in a shared cluster, and trains for less time than the mirror takes to begin. The mirror then rightly finds nothing to publish. A second model came to the same view by reading. Each test now has its own cluster.
- `test_a_call_that_spans_refreshes_keeps_its_weights_and_then_frees_them` had the right scores, but 4,918,784 bytes allocated after its third round, against 4,918,272 after its first. A tower takes 2 MiB, so the weights were freed. Whether one small tensor leaks at each refresh is not known. The test is unchanged.

**The 512 bytes were found later, on a CPU.** The same test, with the GPU's calls stubbed out, kept one extra tensor of eight scores from its second round on, and never more. PyTorch's smallest block on a GPU has 512 bytes. The holder was no part of the `Ranker`. The test closes a mirror, and `in_signal_handler` read `f_locals` of every calling frame. Before Python 3.13 that leaves a snapshot in the frame, which had the last round's `scores`. So each flush also kept a training loop's last batch alive until the next. The snapshot is now emptied, and the extra tensor is gone: `test_a_look_for_a_signals_handler_keeps_no_variable_of_its_callers_alive`. The GPU tests have still not run again.
