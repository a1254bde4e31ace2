# Tries against the search for caches

A model that had not written [`f0ae429d`](capture-or-trace.md) tested it. That commit admits two regressions, so this began by measuring them.

## What was tried

143 small programs ran against a local cluster, at `bbf1eae2` and after that commit. Each made 36 calls over three refreshes, and every score was compared with the trainer's.

- 115 were sound. They crossed five ways to use a weight with 23 kinds of counter, window, log, Prometheus metric, lazy client and mask. The ways were as a tensor, by `item()`, by `math.exp(item())`, by a number kept in `self`, and by NumPy.
- 28 had a stale cache in an installed package, with or without einops, which every call or only a rare branch read.

| | `bbf1eae2` | `f0ae429d` | with the fixes |
|---|---|---|---|
| stale caches served, of 28 | 6 | 16 | 4, all among the 6 |
| sound programs newly refused | | 7 | 0 |
| sound programs newly traced in every call | | 15 | 0 |

These are [1780](bugs/1780-caches-in-installed-packages-are-served.md), [1781](bugs/1781-metrics-are-refused-as-caches.md) and [1782](bugs/1782-empty-variables-trace-every-call.md). The first was worse than admitted, since it hid numbers that every call uses.

## How deep the search goes

Each figure is the CPU time of one warm search, in ms, on crowded cores. A `Ranker` searches once for each refresh.

| | a torchmetrics metric | Lightning | BERT |
|---|---|---|---|
| within each file, as in `f0ae429d` | 3 | 3 | 26 |
| all functions of all packages | 27 | 36 | 46 |
| within each file, and the variables of the files that it names | 8 | 25 | 46 |
| small packages whole, wherever they are met | 47 | 28 | 92 |
| small packages whole, but none that only a framework leads to (chosen) | 3 | 9 | 41 |

Whole searches of einops, Prometheus, loguru and tqdm take 2 to 5 ms. The limit of 512 KiB is a guess, and the adapters have about 90 lines more.

**Wrong guesses.** Filtering what a framework's function names did not keep the search inside it: a decorator's closure led from torchmetrics to Matplotlib. Following a framework's global objects led from one `assert` to all of pytest, so only their own dicts, lists and tensors are followed. A `with` block first counted as a write whatever it was given, which would have hidden a real cache.

## What held

- The scripts of 1251, 1256 and 1257 passed before these fixes. 1247 has none.
- With the fixes, four threads called a model with einops beside 25 refreshes, under autocast or `compile`, with Prometheus metrics or a library's mask. No call raised, and none scored wrongly.

## The changed tests

- `test_a_search_does_not_go_through_a_framework` is a fair replacement. It failed for two of the attempts above, and its limit is unchanged.
- The expected failure `scales_in_python_and_watches_its_latency` passes now. `scales_in_python_and_logs_its_mean_latency` takes its place.

## Leads

- A package outside `site-packages`, as under `pip install --target`, counts as the program's own. With einops there, every call is still traced.
- A metric's timer that is a decorator counts as a read. So does `with TIMER.time():` under Python 3.14, whose bytecode differs.
- A call that takes numbers from weights searches several times whenever it is traced.
- Three threads that shared a growing table of rotary positions in `self` got a stray `ValueError` in one run. Perhaps one call replaced the table that a traced call had read. It was not repeated, and its age is unknown.
- PyTorch 2.11 to 2.13 were not run. The cases of `test_a_read_inside_a_function_that_the_model_compiles_raises` that simulate 2.11 pass on 2.14 without the fix, so they do not guard it.
