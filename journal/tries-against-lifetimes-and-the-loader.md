# Tries against a copy's lifetime, `fixed`, extra tables and the thin C library

A model read these changes, and ran each case against real nodes, with both this version and `4783cbfe`.

## What broke

| bug | kind | caused by the changes |
|---|---|---|
| [1580](bugs/1580-merge-into-a-fixed-weight-thrown-away.md): LoRA's merge into a fixed weight is lost | wrong answer | yes |
| [1582](bugs/1582-update-of-a-cast-buffer-undone.md): an update after `to()` is undone | wrong answer | yes |
| [1586](bugs/1586-extra-table-after-an-import.md): an extra table after an imported release | wrong answer | no |
| [1581](bugs/1581-lagging-host-ends-the-towers.md): one lagging host makes C rankers refuse | refusal | yes |
| [1583](bugs/1583-fork-during-the-first-call.md): a fork during the first call | hang | yes |
| [1584](bugs/1584-handlers-overrun-gos-signal-stack.md): a large signal handler | crash | in part |
| [1585](bugs/1585-blocked-faults-kill-the-program.md): a bad pointer with all signals blocked | crash | yes |

A wrong guess on 1581: a plain host that is cut off from its relays does no harm, since they stop listing it. It takes a serving relay, which lists itself.

## What held

- **Rankers:** six threads beside `eval()`, `to()` and a refresh every 20 ms; both ways to compile, each with one graph through many refreshes; exports; deep copies and pickles; a pickle and an export that `4783cbfe` had saved; inference mode; scripted, quantized and sparse things in `fixed`; a listed dict that leads to a tower, which is refused.
- **The C library:** 32 first calls at once; a first call from a constructor or `atexit`, or after `chdir`, `setuid`, `unsetenv` or a rewritten process title; forked workers; the program's own SIGSEGV handler and stack; an ignored SIGPIPE; `sigwait`; the archive of `make dist`, unpacked elsewhere.

## A C reader that never answered again

In a recorded run with seed 7807, the C reader of one region had no answer after 126 s. **That was the checker's mistake.** It opens a new handle for each release, always on the two addresses with which it began, and it does not record why an open fails.
Those relays had been replaced, and stopped, by 45 s. Its handle for `base` went on working, through the new relays, until `base-v2` became live at 126.7 s. By then no live release had a handle. The Python reader beside it has one connection for all releases, and went on.

The same steps give the same results with both versions. After all relays are replaced and the new ones are killed and restarted, an open handle answers, and so does a new one on the new addresses. A new one on the old addresses fails with "no relay answered".

## Can the third case of 1429 be fixed?

[Its argument](bugs/1429-ranker-serves-an-extra-table.md) is that a ranker of an old build looks like one that serves the user's side, or that passes rows in. That is true only of what a mirror records today.

A trial of 20 lines walked autograd's graph, and noted which embeddings reach each application of a layer. It refused a call that has no floating-point argument, and runs a layer for which it reads none of the noted sets in full.
That refused the old build, and accepted the user's side, a tower that both sides share, and a ranker that passes rows in. **So a part can be fixed without stopping those programs.**

The rest stands. An old build that takes one dense feature passes, since that may be a row, and most real rankers take one. A feature that only some batches have could refuse a correct ranker, and C rankers show no calls. So it was not built.

## The altered tests

| test | verdict |
|---|---|
| `test_rankers.py` | As strict. It holds refreshes off for two calls, and checks both, and still counts the graphs. |
| `test_ranker_refreshes.py` | As strict. A frozen layer is now refused on purpose. Its pattern lost its end, but `test_fixed.py` has the whole list. |
| `test_replaced_weights.py` | As strict. It only lists the frozen layer too. |
| `test_ranker_releases.py` | As strict. No test loads the fields that `4783cbfe` pickled, which were tried by hand. |
| `test_signals.py` | As strict. The handler's delete must still stand. The load now succeeds where it raised, and the test checks its versions. |

## Leads

- A SIGURG handler that is installed before the first call is replaced by Go's, and no longer runs.
- A `Ranker` with a lock in `fixed` cannot be deep-copied, which raises. A deep copy does not share what is listed.
- A `torch.Generator` in the model starts over at each refresh, now also while no trainer runs. Listing it in `fixed` should cure that.
- A refresh between a compiled `Ranker`'s two warm-up calls leaves it cold, and one that is called less often than it refreshes is never compiled.
- Rows that a model looks up in its own threads are not counted in its copy's lifetime.
- Not run: a GPU, macOS, PyTorch 2.11, and the import of a float64 tower.
