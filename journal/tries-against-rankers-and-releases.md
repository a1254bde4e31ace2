# Tries against rankers, raw ids and releases

Ordinary PyTorch and TorchRec programs, written from the documents, ran against `637c7a94` on local clusters, on the CPU.
The aim was a wrong score, a stale row or a harmed trainer with no error.

## Faults

| program | what happened | options | outcome |
|---|---|---|---|
| `model.tower.forward = torch.compile(model.tower.forward)`, or `model.forward = torch.no_grad()(model.forward)`, in a `Ranker` | Scores were off by up to 2.4, for good, with no error. `deepcopy` shares functions, so each copy ran the original's untrained weights. | Rebuild closures in the copy; load in place; refuse. | Refused, once, when the `Ranker` is made. A compiled function's state cannot be rebuilt, and loading in place tears requests. A harmless lambda that captures the whole model is refused too. |
| A collection with the tables `users` and `other`, and `names={"users": "other"}` | Both were read from `users`. With unequal sizes, one also got the rows of the other's ids. | Merge the two questions; refuse. | Refused, since no trainer can mirror two tables into one. |
| `ranker.compile(fullgraph=True)` across switches, or for several arms | A graph names its reader, so each switch and each arm compiles again. All shared one function's limit of 8 graphs, beyond which calls raise. | Give the release to the graph as a tensor; `isolate_recompiles`, which only recent PyTorch has; a function of its own for each ranker and release. | The last. The first call after a switch still waits for the compiler, and the documents now say so. The tensor would spare that, but changes what an export holds, and was not tried. |
| `mirror.mark` with the origin down | `mirror.behind` stayed 0. | | Marks count now. |
| A lookup in a retired release | The error named `load_release`, which does not exist. | | It names `Ranker`. |

docs/releases.md gave `freshet get` no `--relay`, and did not say that a publisher keeps its `release` after the switch. Its 3 seconds are a reader's: a `Ranker` moved 2.0 to 4.6 s after `promote`, and a compiled one after up to 5.4 s.

## What held

- **Releases.** Two regions had two shards each, and both trainers ran throughout. Every row and the tower carried a number for their release.
  Six threads called a shared, a pickled and a compiled `Ranker` and two arms, through create, canary, promote in one region, back, promote and retire. None of 856 answers mixed two numbers.
  A pickle from before the retirement moved to the live release.
- **Graphs.** Inductor, through `ranker.compile` and `torch.compile(ranker)`, an export that was decomposed, saved and loaded, and a scripted tower followed two retrainings and another batch size, bit for bit. With inductor's freezing, scores were within 1.2e-7.
- **Two ranks, with the sweep off.** Stand-ins gave the trainer's output before any flush, and the flush found nothing to add. Some batches had empty features.
  - Three tables of raw ids in one collection: any 64-bit id, an input hash, ids beyond `input_hash_size`, sequences, `load_state_dict`, and two of the three mirrored. So did imports of three of these checkpoints, joined into one file each.
  - Plain tables: fp16 weights, `load_state_dict`, and variable batch sizes by table and by row. A partly mirrored kernel with int32 ids and mean pooling was within 2e-7.
- **Unsharded TorchRec with no blocks,** under `KeyedOptimizerWrapper` and with the optimizer in the backward pass.

## What was left

- A model that reaches its layers through a global variable, or a closure that reaches them through an object of its own, still ran the original. The check followed only modules, containers and closures, since anything else seemed to lead to the whole process.
  That was closed later. It now also follows the user's own classes, objects and weak references, and the global variables that their bytecode loads, and stops at PyTorch and the standard library.
  Hooks on the original were rejected: they change the user's model, and miss a bare weight. Watching the first call misses other branches, and needs an uncompiled call. A name that is computed, as in `globals()[name]`, is not seen.
- A mirror never tells the origin that its load is over, so `freshet release list` still said "50%, about 0.2s to go" 15 s after `flush` had returned.
- Compiling in one thread while a mirrored trainer steps in another raised twice from inside PyTorch, as the mirror's global hook came and went. The next call worked.
- TorchRec itself fails on int32 raw ids, and on `use_index_dedup` on the CPU.
- Pipelines, a resumed trainer, and the watchdog for updates with no gradients were read, and not tried beyond their tests. Nothing ran on a GPU.
