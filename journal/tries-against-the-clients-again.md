# Tries at breaking the C library, the names of runs and the rule for numbers

A model that wrote none of this code made these runs, on four shared cores. It found bugs [1030](bugs/1030-cache-of-whole-numbers.md), [1031](bugs/1031-run-first-published-without-a-name.md), [1032](bugs/1032-metric-taken-for-a-cache.md) and [1033](bugs/1033-inference-mode-under-max-norm.md).

## What held

**The C library, and so the Go reader and hosts' lookups.** One run of about 70 s had six C++ threads, two shards of two copies, TLS, and a mirror for each of two releases. Each row named its release, table and id, and each tower its release and step.
Every buffer ended at a guard page, and was unmapped as soon as its call had ended. Other threads cancelled calls, closed readers, refreshed and forked. Meanwhile the live release changed six times, six hosts and a relay were killed, and up to three hosts were paused at once.

All 26 million rows and 68,000 towers were whole and of their reader's release, also in partial answers. About 24,000 cancels touched no freed memory. Short buffers and wrong dimensions were refused, and all 34 forks got `FRESHET_FORKED`. The run did not check how fresh the rows were.

**Names of runs.** Two ranks of DDP restarted five times with `weights_only`, from newer and older checkpoints, with the mirror and the saving on either rank. TorchScript, `torch.export`, `assign=True`, training between two mirrors, and a resume by hand over another pretrained base all worked.

**`max_norm`.** With no flush, the origin came to equal the model after blocks, bags, two lookups in a step, functional lookups, reused buffers of ids and accumulated gradients.

## Changed tests

- `TestAFlippedFloorLetsNoFrontierPassARow` and `TestABusyQueueNoticesThatItHasLostARow` flip the same bit in its new place. In `TestAFlippedBeliefLetsNoFrontierPassARowAndIsRepaired` the moved flip still hits a waiting row, and the damage is noticed. No test flips a calendar's new `arrivals`.
- `test_documented_routing.py` reads the whole formula, as before. The tests of the documents have only gained checks.
- `watches_its_scores` in `test_kept_numbers.py` proved nothing. Pytest rewrites its `assert`, which led the search into code that computes names, so its numbers were never judged. It now has no `assert`, and passes.

## The argument about numbers

The two worlds for [numbers that leave the process](caches-outside-the-model.md#what-remains) stand. The other cases there are choices, as the entry says. Its list lacked whole numbers, and objects that are only called for their effects.

## Not tried

Java, a GPU, TorchRec's restarts, and a rollback or rescue under the C library.
