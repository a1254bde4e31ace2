# Calls are traced, and not captured

## The problem

[Tracing](caches-outside-the-model.md) missed five kinds of stale cache, refused sound masks and metrics, and made models with common libraries three to five times slower ([1247](bugs/1247-caches-outside-the-model.md), [1256](bugs/1256-libraries-make-every-call-traced.md)). A review proposed one rule in its place: capture the call on fake tensors, and run the graph with each refresh's weights, so that the model's Python never sees one. We built that, and improved the tracing beside it.

A model that was served rightly had to stay so, with its branches on values, its logs, and its changes to what is in `fixed`.

## The two designs

**Capture** is in commit `81bb3419`. It exports each kind of call with dynamic sizes, keeps the graph's guards, and passes in the serving copy's tensors. A call is not captured if the export fails, if it takes a number out of a tensor, or if `fixed` has an object that is no tensor. It is then refused, or traced as before.

**Tracing** has these rules now.

- Every call is traced while the program's code both writes and reads a variable outside the model that is still empty. So the call that first fills a cache or a mask is seen, whatever made it take that branch.
- A traced call always hears `tolist` and `numpy`. If it leaves numbers of weights in `self`, later calls of that copy count as having taken them, while any such variable is empty.
- A number is known by its place as well as its id, so small integers count. An object whose method writes to a tensor is no log.
- Input shapes are watched once any code, a library's too, has left a mask outside the model.
- Of installed packages, the search follows only layers and the functions that the model names, each within its own file. The package of the model's own class counts as the program's.

## The numbers

The 38 programs are those of `test_ordinary_models.py` in their first form, with Lightning, Transformers, einops, pandas, OmegaConf, pydantic and Prometheus too. A ratio is the median of 100 calls of the `Ranker` over that of its model, taken in turns, with lookups in a local cluster. Each is from one run on three crowded cores. The same code gave ratios that differed by 0.3, so only large differences mean anything.

| | tracing before | capture, or refuse | capture, or trace | tracing now |
|---|---|---|---|---|
| programs that are served | 36 | 25 | 36 | 37 |
| of those, with other last bits than the trainer's | 0 | 3 | 3 | 0 |
| programs over 1.5 times as slow | 9, at 3.1 to 5.0 | 0 | 6, at 1.8 to 4.2 | 0 |
| the worst ratio | 5.0 | 1.3 | 4.2 | 1.44, median 1.07 |
| the first call | 0.1 to 1.4 s | 1.3 to 10 s | the same | 0.1 to 1.4 s |
| of the 5 stale caches that were expected failures, served | 5 | 0 | 5 | 1 |
| of the 13 sound cases in `test_kept_numbers.py`, refused | 3 | 13 | 3 | 3 |

The 38th program needs the mirror's `unpublished`, as its error says. The second and third columns follow from one run, by whether a call was captured. Tracing also serves the mask that only an untraced call made, on which capture was not run.

**Capture failed on 11 programs:** all three TorchRec models, packed sequences, sparse experts, both that log a score, one with a lock, and inputs in a dataclass, NumPy or pandas. With more work it could take a dataclass, and TorchRec's batches, which can be exported. It cannot take a log or a branch on values.

**With a fallback it mends nothing.** Every stale cache of numbers begins by taking one, so that call is never captured. It also made one refused cache wrong, in `test_a_cache_raises_though_numpy_has_read_the_weights_by_itself`. And a graph silently keeps each Python setting that the call has read, and drops each counter that it has raised. So capture would add its own wrong answers to all the code of tracing. We kept tracing.

## What the new rules cost

- A sound program is traced for as long as such a variable stays empty, as a list of rare errors may. Each of those calls also searches the code. `fixed` ends that, and the log says so after a minute.
- A call that keeps numbers of weights in Python and then writes a metric that it reads back was refused only if that call was traced, and only for large integers. More such programs are refused now. So are those that a library used to shield from all judgment of numbers.
- A cache deep in an installed package used to be refused if that package happened to compute a name, since all calls were then traced. Now only a traced call sees it.

## What was deleted

The list of names that may take numbers, the distrust of arrays in some traced calls, the set of small integers, a second reading of bytecode for variables, and two of three warnings. Seven sets and dicts of where a tensor came from are one dict of bits. That made the adapters only four lines shorter, because the mends took up the rest.

## Wrong guesses

- **The first capture dropped a log without a word.** The export removes an `item()` whose result only Python uses, so looking for it in the graph found nothing.
- **The first timing of capture was unfair,** at about 1.5. The graph's program held the first weights, and the `Ranker` prepared a trace for each call.
- **Following a library within each file** still took 222 ms a search for `TensorDict`, whose tables of functions lead everywhere. Leaving out classes that are no layers made it under 1 ms, and 22 ms for BERT.
- **Following all that `globals()` can name** took over a minute under pytest. It now leads to data only.

## Weighed, and not built

| option | why not |
|---|---|
| Trace every call of a model that has taken numbers once | It misses the call that takes them first, and slows every model that logs a score. |
| Trace every call if the code can reach any list or dict outside the model | Settings and vocabularies are such. |
| Patch `Tensor.item` and its kin, to hear untraced calls | An untraced call does not show whether the tensor came from weights or from an input, and TorchRec takes numbers from inputs in each call. |
