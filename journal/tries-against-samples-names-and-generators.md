# Tries against samples, names and generators

A model that had not written them tested the fixes of 1750, 1820, 1840, 1961, 2020 to 2024, 2100 to 2102 and 2110. It looked for sound programs that worked at 102c2244 and no longer did. Each ran with both versions' packages, against a cluster of real processes, on a CPU with PyTorch 2.14.

## Found

- [2170](bugs/2170-a-drawn-constant-changes-at-a-refresh.md): a drawn constant changed at each refresh. Fixed in part.
- [2171](bugs/2171-a-shared-module-has-one-tables-name.md): a restart with a shared module was refused.
- [2172](bugs/2172-a-forked-save-hangs.md): a forked save hung.
- [2173](bugs/2173-a-guard-refuses-a-towers-buffers.md): `max_norm` refused a tower's buffers, at 102c2244 too.
- [2174](bugs/2174-long-training-looks-like-an-overwrite.md): some long training is refused. Open.
- [2175](bugs/2175-a-conjugate-buffer-stops-a-load.md): a conjugate buffer stopped a load.
- The hook before each optimizer step slowed programs with no mirror, for as long as one loaded parameter stayed frozen. A step of SGD over 400 tensors with no gradients took 128 µs of CPU at 102c2244, 1,226 with the hook, and 90 once it used a plain dict. Each ran once, on busy cores. No test guards this.

## Held

- Checkpoints that 102c2244's package saved under, after and between mirrors, each loaded by name, as a plain dict, with `assign`, cast, or trained first. The model had a frozen table and an unused `BatchNorm`. Today's package gave the same 15 verdicts as the old one. So did the old one with today's checkpoints.
- Checkpoints that were cast to bfloat16 or float8, rounded, pruned by 90%, or averaged with noise. One whose rows had all moved up by one is now refused, which 1750 names as a cost.
- After a named load: DDP, `ZeroRedundancyOptimizer`, optimizers in the backward pass, LBFGS, fused Adam, a compiled model and a compiled optimizer all trained and then attached. The last made as many graphs as before. Both kinds of FSDP trained and saved, and steps on the meta device and under fake tensors ran. All had one rank.
- Buffers of complex numbers, of booleans, empty, scalar, expanded or sparse, in a tower that hears of loads.
- Generators that are reseeded in each call, reached through a bound method, or cached by `cached_property`. Replaced copies were freed.

## The changed tests

- `test_a_checkpoint_that_names_no_run_joins_the_clusters` compares names only, and now asks that there are some. That is what it was for.
- `test_a_buffer_that_is_too_large_to_send_must_be_equal` has the same assertions under a lower limit. Nothing tests a row at the real limit.
- The tests of 1750, 1820, 1840, 1961 and of casts gained cases or assertions.
- The test of generators checks exact sequences, which is stricter. It no longer retrains between refreshes, but each `refresh` makes a new copy either way.
- Three tests had not been seen to fail. The one of sines from another device fails if any difference counts as near. The one of a drawn constant fails if all copies share the generator. `test_a_checkpoint_may_be_from_before_a_layers_first_pass` fails if no save counts for new statistics.
- The tests of the mirrors' roster were not judged here.

## Leads

- Several ranks, TorchRec's resharding, a GPU, CUDA graphs and PyTorch 2.11 were not tried. Nor was a move to a new release: by the code, a name ignores the part after `@`.
- A row of 32 MiB of buffers on a thin link.
- A ranker of 102c2244 cannot read buffers that have three bytes to a weight. By the code it raises, and only if its own buffer differs.
- At 102c2244 too, a non-persistent buffer in the CSR layout, or of one element with a stride above one, raises an error from PyTorch.
