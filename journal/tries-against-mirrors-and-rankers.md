# Tries against mirrors, rankers and settings

A model that wrote none of them tried the rules on [edits](undeclared-edits.md), [restarts](restarts-without-a-checkpoint.md) and [replaced weights](replaced-weights.md), on real clusters. It found bugs [720 to 725](bugs/README.md).

## Ordinary loops

Each of 33 loops was mirrored, and scored by a `Ranker`. Then a fresh model had to be refused, and an older checkpoint had to be served.
They had Adam, sparse Adagrad, LBFGS, `ZeroRedundancyOptimizer`, loss scaling, clipping, accumulation, BatchNorm, a scheduler, a moving average, evaluations and saves, gradient penalties, frozen layers, compilation, `DistributedDataParallel` on one rank, parametrizations and TorchScript.

All gave the trainer's scores, apart from these:

- Three compiled loops with `max_norm` raised: [725](bugs/725-compiled-renorm-is-taken-for-an-edit.md).
- A `Ranker` cannot copy a tower under the deprecated `nn.utils.weight_norm`, and raises PyTorch's own error. So did `cce6a6c3`.
- One under the old `nn.utils.spectral_norm` scores rightly, but its calls stay traced while the program keeps the original.

## Faults

Every weight of a model counted its steps, so a call could be checked for zeros, torn towers and mixed releases. Six threads called an eager and two compiled rankers, with and without autocast, under a bound of 10 s.
Meanwhile the trainer was killed twice and restarted from a checkpoint, a host, both relays and an origin node were killed, and the release was switched and switched back.
The first check looked each row up twice, and so reported wrong scores whenever a row changed in between. That was the script's fault. With one lookup, all 17,897 answers were right, and 94 calls were refused.
Threads that make their first compiled calls together, in two modes of autocast, had one graph compiled up to eight times, and under `fullgraph` a call raised. `cce6a6c3` compiled as often. The cause was not found, and the manual now says to warm up first.

## Settings

The file was written in 32 other ways, and 22 settings got zeros, other units, unset variables and YAML's odd scalars. None was misread in a way that removes a limit. `memory: 8Gb` is taken for gigabytes. The chart refused 13 empty or mistyped values, and rendered each site.

## Tests that changed

- The test of [552](bugs/552-training-counts-as-a-first-publish.md) had been deleted with its mocks. It is back, with a real rollback.
- `torchrec_accepted.py` replaces a model in place with one that has other options. Its stand-in is rightly refused until the new receipt arrives, so it now waits through that refusal, within the same 60 s and still before any flush.
- `test_a_compiled_call_that_reads_a_replaced_weight_raises` makes two calls first, since only the second is compiled now.
- `test_a_salvaged_tower_is_tagged_in_a_cluster_with_other_partitions` has a cluster of its own. The shared one has half-loaded tables, so the import of its salvage now fails, as it should.
