# A cache outside the model is judged where it is read

[A later entry](capture-or-trace.md) has changed which calls are traced, and closed part of what remains here.

## The problem

[Tracing from where a weight is taken](tracing-from-a-taking.md) missed compiled calls, TorchScript, `CACHE.copy_(self.weight)` and `self.tower(ITEMS)` ([195](bugs/195-tower-reached-by-a-global.md)). It held the last to be unfixable, since a recurrent state looks the same. But a refusal is right in both worlds, as long as the state has another way in, and arguments are one.

## The rule

Besides its model and its arguments, a call may read only tensors that are in `fixed`, or unchanged since before the `Ranker`'s first call. How any other was made does not matter. What a traced call made from nothing, such as a mask, is trusted too.

After a refresh, calls are traced until one has passed, the older calls have ended, and a search of the model's code has found no untrusted tensor that is still alive. Code that computes names cannot be searched, so all its calls are traced. The search only decides whether to trace, so a tensor that is found and never read raises nothing.
What a call adds to its caller's lists, dicts or objects is replaced together with its weights.

Microseconds for a call by `python/bench/torch_ranker.py`, in one run on a very busy machine. The first call after each refresh costs at least as much as the last column. The search and the one look at all tensors were not timed.

| tower | the bare model | ranker | traced |
|---|---|---|---|
| `Linear(4, 1)` | 7.3 | 19.6 | 193 |
| three layers, 100 inputs | 489 | 513 | 879 |
| 50 layers of 16 | 231 | 227 | 3,043 |
| three layers with `weight = self.weight` | 133 | 178 | 421 |

## Options

- **Only the first call after a refresh.** It was built first, in the commit before this entry's. A cache on a rare branch escaped, hence the search.
- **Trace every call.** It needs no search, but costs 1.4 to 11 times a call, and forbids compiling.
- **Look at all tensors of the process at each refresh.** Any tensor of the program would have all calls traced. This is done once, at the first call, to learn the constants.
- **Count writes only.** PyTorch counts none through `.data`, so the search hashes constants as well.

## Masks

The rule refused a mask that an untraced call had cached ([882](bugs/882-cached-mask-is-refused.md)). A tensor is now trusted whenever a trace has seen its bytes being made without weights, and there are two more occasions to see that.

- **An entry of `functools.lru_cache` is computed again** under a trace that raises at any weight. It is trusted if the function has read only trusted tensors and gives the same bytes. Calls cost nothing more.
- **A call with new input shapes is traced,** if the model's code has a variable to fill. Such a call does not trust a tensor that comes from a list or an array, since copied weights would otherwise have passed where they raised before. Comparing the shapes costs each call of such a model 3 µs for one tensor and 6 µs for five, on a busy machine.

A mask is hashed when it is first trusted, so that a later write through `.data` shows. These options were weighed, and not built:

- **Empty the `lru_cache` at a refresh.** A call of the older copy can fill it again before a new call reads it. To call the model again on a doubt would repeat its side effects.
- **Only trace new shapes.** An `lru_cache` evicts, and a call with known shapes then makes the mask again, unseen.
- **Trace new shapes for every model.** Jagged inputs have thousands of shapes, and most models cache nothing.

**A mask whose length comes from values.** If a traced call takes a whole number out of an input, and then makes a mask that it leaves outside the model, equal shapes say nothing of what a call will make. All calls of that model are traced from then on, and the log says why. Such a model used to be refused after its first refresh.

## Numbers

No trace sees a Python number being read, so a cache of numbers is judged where it is written. **If a traced call takes numbers from weights and from no input, the floats that it then leaves where the model's code reads them back belong to those weights.** After a refresh every call raises while any of them is still there. [kept_numbers.py](../python/src/freshet/torch/kept_numbers.py) has it.

Whole numbers were [added later](bugs/1030-cache-of-whole-numbers.md), and so were [tensors that are built from numbers](bugs/1120-weights-numbers-pass-for-a-mask.md). A number that [goes straight back into an operator](bugs/1032-metric-taken-for-a-cache.md) is not taken. The rule never compares values, so `math.exp(weight.item())` and a model that scores in NumPy are refused too. Three things keep sound programs working.

- **A log is not read back.** A variable whose every use is a statement such as `LOG.append(x)` or `STATS[key] = x` is left out, by its bytecode.
- **A setting that the program changes** is not written during the call.
- **A cache in `self`, or under `functools.cache` with the model as its key,** ends with its copy of the model.

`item` reaches an operator, but `tolist` and `numpy` do not. A profile function hears those, in the first call after each refresh, and in traced calls of code that [names them or NumPy](bugs/1181-numbers-that-no-trace-heard.md). Under another profiler they are not heard.

**A mistake.** The first version made the search go on past code that computes names, to find more numbers. A model whose arguments led into pytest then took over a minute for each refresh. The search stops there again, so the numbers of such code are not judged.

| option, reasoned about | why not |
|---|---|
| Refuse every `item()` on a result of weights | Most models do that with their scores or a learned scale. |
| Refuse any float outside the model that has changed | Logs, timers and settings change. |
| Compare the numbers that enter PyTorch with those that left it | Any arithmetic in Python hides the link, and so does scoring in NumPy. |
| Give out floats of a subclass that remembers | `math.exp` and `np.array` drop the subclass. |
| Undo what calls have left, at each refresh | It would give right answers for caches and masks, but would empty logs and recurrent states without a word. |
| Call twice, once on the old state, and compare | It repeats side effects, and misses a rare branch. |
| A `TorchFunctionMode` to hear `tolist` | Under one, a transformer layer leaves its fused path, and its last bits change. |

## What remains

[No rule by behaviour](no-rule-by-behaviour.md) can end all of these.

- **Numbers that leave the process.** Nothing can refuse these. One model writes its weights' norm to a metrics server, and reads a scale from a settings server. Another has the same code, but its server gives the first number back as the scale. The process sees the same calls and bytes in both, and the first must work.
- **Numbers that come from an input too,** such as scores by user. A window of recent scores that a monitor reads is taken, kept and read back in the same way. The two differ only in whether the number reaches the answer through Python's own arithmetic, which the interpreter does not record. Refusing both is possible, and would break programs that follow the manual. So this is a choice.
- **Numbers that only an untraced call has left.** They look like a setting that the program has changed. Tracing every call would tell them apart, at 1.4 to 11 times the cost. This is a choice too.
- By reading, and without a test: the search does not follow variables of PyTorch's or Python's own modules, or the code of objects nested in arguments. A cache there is seen only when a traced call reads it.
- A tensor that an untraced call writes in place inside its arguments passes for the caller's state.

## Buffers that are not persistent

A second model checked that row of "What nothing records", and it stands. A mirror is given only towers, and a checkpoint leaves such buffers out, so both trainers write the same bytes. A refusal could only ask for a declaration, and `persistent=False` and `unpublished` are that declaration already.

## Tests

`test_a_cache_outside_the_model_raises_however_it_was_made`, `test_a_cache_that_the_first_call_after_a_refresh_does_not_read_raises`, `test_constants_inputs_and_fixed_tensors_outside_the_model_are_served`.
`test_kept_numbers.py` has those for numbers.
`test_code_that_uses_a_weight_up_is_traced_only_once` went with its design. Two tests that count traced calls now expect one for each refresh, and `test_a_ranker_follows_its_trainer` makes a second call so that one is compiled.
