# A call that reads a replaced weight raises

## The problem

A `Ranker` never writes to weights that serve. It replaces the whole copy of the model. So a weight that a program keeps anywhere else goes stale without a sign.
Three defences had grown: a search of the model's code for ways back to the original (`closures.py`), dicts that raise when a call asks an original layer for a weight, and a schedule that repeated the search.
The schedule searched at the first call, at up to eight changes of a reference count, and for 1% of the time, unless a search had taken over a second. It still missed a weight of a *serving* copy that a call had cached ([195](bugs/195-tower-reached-by-a-global.md)), and its weak references broke `swap_tensors` (571).
A model that had been called before its `Ranker` was made scored with a cache of untrained weights, off by 2.0. And a tower served for 12 s after its last refresh, whatever the bound was.

## The rule

A replaced weight is *freed*, *guarded* (only its own layer has it, and that layer raises) or *held*. While any is held, calls run under a dispatch mode that raises if an operator is given that memory.
Reference counts tell guarded from held. They are taken only after a refresh, or after somebody has taken a weight from a guarded layer.

Microseconds for a call, on one thread of a busy machine, by `python/bench/torch_ranker.py`. Each figure is the better of two runs. The program keeps the original, as the README's does.

| tower | the bare model | before | now | now, while a weight is held |
|---|---|---|---|---|
| `Linear(4, 1)` | 4.2 | 10.8 | 10.5 | 68 |
| three layers, 100 inputs | 467 | 504 | 480 | 718 |
| 50 layers of 16 | 215 | 233 | 228 | 2,704 |

With eight threads and a new tower every 2 s, 25 of 16,483 calls were traced, because a call of the last copy was still running. Under Inductor and `no_grad`, with one thread, none was.
A program that keeps its last scores with their graph has one traced call for each refresh.

## What was tried, and what went wrong

- **Trace while any replaced storage is alive.** This was the proposal. But the README keeps its `model`, so every ranker would have been traced for good, and never compiled. Hence the state *guarded*.
- **Count references at each call.** A replaced copy with a cycle, such as any export, lives until a full collection, so there can be a hundred to count. Guards now report each taking, and an ordinary call compares two objects.
- **Delete `closures.py`.** It stays, and runs once. A trace knows only this process's original. A pickled `Ranker` whose `forward` names a global would run the *untrained* global of the process that loads it, and nothing there would raise. An early refusal is also kinder than a failed request.
- **We assumed that a dispatch mode changes no result.** It does. PyTorch switches autocast and view tracking off inside one, so a fused transformer layer under autocast raised `expected m1 and m2 to have the same dtype`. `_as_if_untraced` gives those keys back. With it, 17 kinds of model gave the same bits traced and untraced, in three modes of gradients, with and without autocast.
  A `TorchFunctionMode` was rejected by reading: attention leaves its fast path under one, and that changes the padded outputs.
- **`with mode:`** saves and restores flags of the whole process, so two threads can leave them set. The trace pushes itself on the thread's stack.
- **Holders that are none.** A GRU's list of its weights, the base of a buffer that is a view (positional encodings, and every buffer of a loaded export), and autocast's cache would each have had an ordinary model traced for good. The first two are counted as known, and a trace clears the third.
- **Results of weights.** `weight.T.clone()` in a global shares no memory with a weight. So the first call is traced too, and whatever it computes from weights alone is replaced with them. Tracing the first call of *each* copy would cost a slow call every 2 s, and find little more, since a global cache is filled once. A first call that is compiled was not traced, so that it would warm up, until [722](bugs/722-compiled-code-hides-replaced-weights.md).
  An allow-list of what a call may read was rejected: inputs hide in objects that cannot be walked, and every global constant would need a declaration.

## A cache from before the Ranker

In one world `self.folded` is a constant, and in the other a product of the random weights that the model was built with. The bytes can be the same. So both are refused, and `fixed` declares the first.
A trial copy goes through `train`, `load_state_dict` and `eval`, and only tensors that come out untouched count. So models that drop or renew their caches need nothing. Layers outside the towers whose parameters are all fixed need nothing either.
Buffers with `persistent=False` pass, because the manual tells users to declare masks and other constants so.

## The bound

Each answer for a dense layer now carries its `good_for`. A look that finds no newer version renews it, and a call past it waits for a refresh or raises. The thread refreshes at half of what is left, if that is sooner than `every`.

## What remains

No tensor operation shows a Python number or a NumPy computation that a program keeps outside the model. Nor does anything mark a copy of weights that was put in a global, a non-persistent buffer or an export's constants before the `Ranker` existed: it has the bytes of a constant.
A result that an untraced call put in a global was missed as well, until [calls were traced from where they take a weight](tracing-from-a-taking.md). Non-persistent buffers are [now compared](bugs/724-unsaved-buffer-changed-before-attach.md) with the trainer's.

## Tests

`test_replaced_weights.py` and `test_ranker_bound.py` are new. `test_a_slow_search_is_not_repeated` went with the schedule, and `test_calls_are_traced_for_just_as_long_as_something_holds_a_replaced_weight` takes its place.
Four tests of later globals now expect the trace's message, and one of them no longer needs a refresh first. `test_a_model_that_only_seems_tied_is_served` lists its sparse constant in `fixed`.
