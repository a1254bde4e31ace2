# Tries against restarts, caches and held loads

A model that had written none of the clients tested `c18d1f92` on real local clusters, with two crowded cores and PyTorch 2.14.

## Found

Each case showed in two runs of two, and its control in neither.

| bug | what | cause |
|---|---|---|
| 1840 | A growing embedding restarted without its checkpoint, and hosts kept none of 499 trained rows. That took `extra_rows="keep"`, or a second `attach` with `"delete"` after the first had raised. | "Nothing changes" counts as a proof although the origin has rows beyond the model. And an `attach` that fails leaves the run's name on the modules. |
| 1841 | A restart reset a `BatchNorm`'s statistics, and a score went from 1 to about 2,000. The tower had no parameter, or the checkpoint had only parameters. | The statistics of PyTorch's own normalisations need no proof. The same buffers in another layer do. |
| 1845 | A `Ranker` served dynamically quantized layers outside its towers with their random first weights. | Their weights are neither parameters nor buffers. |
| 1842 | A global cache was served for good if `ranker.model`, or an earlier `Ranker`, had filled it. | Every tensor that exists at the first call is trusted. |
| 1846 | Seven more global caches were served stale: an array of scores for a Python list of ids, an array of rows, a quantized tower, a sparse tensor, an array from another thread, bytes, and an array through DLPack. | A list counts as an input, rows are no weights, and the rest are not heard or searched. |
| 1844 | While a Python bulk batch waited for room, its trainer grew by 105 to 109 bytes for each other id that it published. A row took over three times the CPU. | The load keeps the version of every later row, even of ids that it does not have. Go's code does too, but was not measured. |
| 1843 | Three sound restarts from `torch.save` were refused. In two the embedding was frozen at the save, and either the tower alone had once been copied or a step came before `attach`. In the third a module reloaded its own checkpoint and took a step. | A partial save puts the joint digest out of step. A frozen table gets no name, and a module distrusts a name that it has written. |

## What held

- **The order of batches.** Two runs had 25 kills and pauses of origin nodes, on a narrow link. Go made 21 loads beside 7,819 later batches, of which 6,346 failed by short deadlines or cancellations. Python made 32 loads beside 3,320, of which 150 failed. Three of its loads failed under a timeout of 3 s, and their errors were not kept. In 686 reads of all 20,000 rows at the origin, none went back.
- **Rankers under faults.** One run of 200 s had TLS, two shards, a bound of 10 s and 19 faults of nodes. A `Ranker` on three threads gave 8,178 answers, and the C library 9,251. None was torn, unknown or past the bound. The trainer's 7 restarts from a checkpoint were accepted, and its 7 without one refused. An earlier run hung in its C program, which had not declared the table's options. It had 12 and 6 such restarts, with the same outcomes.
- **Plain `Publish` over gRPC.** Four writers made 1,001 publishes through 12 faults, and repeated each at random nodes. Every repeat got the first versions, and hosts ended with the last rows.
- **28 training loops** ended with the origin equal to the model. They flushed, marked, saved or evaluated in inference mode, swapped tensors, saved on another thread, or exported, scripted or quantized the model between steps.
- **Served models** with a scripted, traced or fx tower, a lookup on a pool's thread, or a cached method scored as the trainer did.

No breach was planted to test these checkers.

## Leads

The first four were seen once.

- A random generator in the model starts again at each refresh, so a model that explores repeats its draws. Five calls drew two different numbers.
- All of a run's tables share its name. So `attach` accepted a named checkpoint with two embeddings listed under each other's tables.
- `make_fx` of a `Ranker` keeps the towers of that moment, and is not refused as a trace is.
- `copy.copy(ranker)` missed refreshes for 3 s once the original was gone. By reading, it refreshes only when overdue.
- A `Publish` with a short deadline ended 23 times with `CANCELLED`, which the table in "Publish safely" lacks. Treating it as a timeout worked.
- TorchRec, switches of releases, frozen callers and GPUs were not run.
