# Tries against the last fixes to the mirror

A model that had not written them tested the fixes of bugs 1590 to 1595 and 1600, with trainers as separate processes on a real local cluster.

## Found

| bug | new with the change | state |
|---|---|---|
| [1640](bugs/1640-running-statistics-refuse-a-restart.md): a tower with running statistics was refused at its restart | yes | fixed |
| [1641](bugs/1641-sharded-tensor-cannot-be-saved.md): a module with a `ShardedTensor` could not be saved | yes | fixed |
| [1642](bugs/1642-frozen-tower-with-statistics-is-refused.md): a frozen tower with statistics is still refused | yes | open |

## What held

Each of these ran once.

- Twenty ordinary training loops were served with no error. Six of them restart, each from another kind of checkpoint. Four more need Lightning, Accelerate or Transformers, and did not run.
- Four programs on two ranks restarted after a kill, under DDP or TorchRec. An FSDP program whose ranks train different weights was refused, as before these fixes. It restarted once it averaged its gradients.
- `state_dict` worked on scripted, traced, exported, quantized, lazy, sparse and fake modules.
- The scripts of 1590 to 1595 pass with the fix of 1640. That of 1600 passes too. Its fix was otherwise only read.

## The altered checks

These verdicts come from reading.

- The test of another layout in `test_hidden_state.py` is stricter. It expects the refusal sooner, and compares the origin's rows where it trusted the mirror's count.
- The audit's checker `rescued` excuses more, and rightly: only the value of another writer's overlapping call, and only if nobody saw the receipt's. It cannot tell that from the loss of such a write that had won its row unseen. The check of rollbacks is unchanged.
- The limits of requests changed no existing test. No reader may call the four services that take 8 MiB, and the others have the limit of `4783cbfe` again. A monitor may call two of those methods.

## Leads

- A sharded `attach` with `other_run="replace"` waits for the origin without a limit. No outage was tried there.
- Three models with three targets were not run against the line for memory.
