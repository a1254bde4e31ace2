# Tries against sent buffers, kept rows and statistics

A model that had not written them tried `7443e26c`, `ce2ba570` and `3f433ed0`. Each program ran against a real cluster, with the Python package of `c18d1f92` and with the new one. Trainers of the old package were also followed by trainers and rankers of the new, in other processes. The nodes were always new, and no faults were injected.

## Found

- [1960](bugs/1960-buffer-that-a-load-fills-is-refused.md): a buffer that a load hook fills was refused at the first refresh.
- [1961](bugs/1961-wide-table-of-sines-refused.md): a table of sines of an ordinary size must now be equal to the last bit.
- [1962](bugs/1962-own-state-dict-counts-as-a-load.md): a common way to load a part of a checkpoint still reset statistics.
- A tower that is only a `BatchNorm` without parameters cannot resume from a checkpoint that `c18d1f92` saved in the middle of a run. That version recorded no proof of it, so it needs `other_run="replace"` once. The changelog says so.

The losses that were left in [1840](bugs/1840-empty-vocabulary-takes-the-rows-beyond-it.md), [1841](bugs/1841-restart-resets-running-statistics.md) and [1750](bugs/1750-reset-model-replaces-the-live-one.md) were then narrowed. Each has a rest.

## What held

- Stale global lists, tuples and dicts of 300 numbers are still refused, though they now look like vocabularies.
- A log of scores as bytes, a vocabulary under two names, and a buffer from inference mode are served.
- New rankers load what old trainers stored, with tables of sines of three widths.
- Named and unnamed checkpoints of the new package resume, with a frozen table and two towers of statistics.

## The changed tests

- `test_unsaved_buffers.py` has every case of `test_sketches.py`, on a cluster. It is as strict about wrong answers: a mask that is 1% off must now come out as the trainer's. It had no large table from another device, which hid 1961.
- The vocabulary's test counts Python calls, checks the copy, and keeps an expected failure for other containers.
- 1248's test only adds 1 to its result.

Some new tests had not been seen to fail. With the comparison of buffers taken out, the six tests of `test_unsaved_buffers.py` that compare values fail. Its backup test passes, since it only guards the export and the import, and the one of missing values was not run so. `test_a_call_answers_for_the_old_cache_behind_a_result_of_a_running_call` fails if a call does not take over the other's reads. The ordinary loops guard what worked before, and have no fix to take away.

## Leads

- A mirror whose buffers differ from the last one's drops the older tags before it publishes its weights. If it is killed in between, new rankers may find no tag until it returns.
- The row of buffers under a rollback, a salvage, a guard or a narrow link was not tried.
- An `InstanceNorm`, sharded tables that keep rows, and GPUs were not tried with the new rules.
