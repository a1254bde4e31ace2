# Rankers that can be saved, compiled and exported

A stand-in held a `Reader`, so a ranker could not be pickled. Its lookup was hidden from the compiler, which broke the graph at each table, and an export was refused.
A collection of 26 tables made 26 lookups, one after another. Dense layers needed a loop of the user's own, which copied the model to avoid serving half of a load.

## The lookup

| option | outcome |
|---|---|
| Keep `torch.unique` in the graph, and look up its result | Not built. Its size depends on the data, which each compiler and export must then be told about. |
| An operator that returns a row for each id, and removes repeats inside | **Chosen.** Its shapes follow from its inputs'. It costs one more copy of the rows. |
| An operator that pools too | Not needed: `KeyedJaggedTensor.to_dict` passes `fullgraph=True` and `torch.export` as it is. |

The operator takes a list of inputs, so one table and a whole collection are the same code.

Padding took three tries. `embedding_bag` with a `padding_idx` reads its matrix's length as a plain integer, which fixed the batch size in an export (`Eq(3*s + 1, 7)`).
Zeroing the padded rows exported well, but PyTorch then takes its fast path, and weighted sums in fp32 and means in bf16 differed from the trainer's in the last bit.
Calling `torch._embedding_bag` does both.

A graph holds only text. A reader's name is therefore its settings and a serial number. The process that made it finds the very reader, closed or not, and any other opens its own.
A random token was the alternative, and would have made each process miss the compiler's cache.

The first test of a sharded trainer found 75% of its outputs different. TorchRec's sharded kernels apply a batch's weights even if the collection is not weighted, and the unsharded
collection ignores them. A ranker cannot know which its trainer was, so the stand-in refuses such a batch.

## The towers

| option | why not |
|---|---|
| Load in place, under a readers' lock | A long request would stall all others behind the writer. |
| A wrapper for each tower, which swaps its own copy | A request that calls a tower twice, or calls its parts, could see two versions. |
| **A wrapper for the whole model** | Chosen. A request reads one reference. The copy shares every tensor that is not being loaded. |

Compiled code fetches each parameter by its own chain of attributes, so a swap between two of those would mix versions. The reference is therefore read outside the graph,
and passed in. The test counts one graph over three refreshes. An export of the wrapper is refused, since it would freeze the towers in silence.

One test changed: that of copying a ranker no longer expects pickling and exporting to fail. `test_rankers.py` checks that both serve fresh rows, in another process too.
