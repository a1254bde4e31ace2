# A trainer that restarts without its checkpoint

These rules were replaced by [proof of descent](proof-of-descent.md). Their code is in `4783cbfe`.

**The problem.** A model that tested the manual restarted a trainer with new random weights. `attach` published them over the live model, whose cosine with the old rows fell below 0.1, and status said that all was well.
A restart from an older checkpoint differs from the origin in most rows too, and must go on working.

**The rule.** Weights replace the origin's only on evidence that they are from the same run, or with `other_run="replace"`. [succession.py](../python/src/freshet/succession.py) has it.

## Options

These were reasoned about. Only the last was built.

| option | why not |
|---|---|
| An id of the run in the checkpoint | It adds a key to the user's `state_dict`, and older checkpoints lack it. |
| A least cosine, or a least share of equal rows | Any value is a guess. A dense optimizer leaves no row equal, and constant initial weights have a cosine of 1. |
| Accept only what `load_state_dict` has set | It needs no statistics, but refuses `from_pretrained`, `copy_`, a pickled model and a load in place. |
| Recognise an initialiser's work | Models call `normal_` themselves as often as they call `nn.init`. |
| Only a test of resemblance | A trainer with a fixed seed draws the run's first weights again, which resemble the trained ones closely. A tower of nine weights can show no resemblance. |
| **A load that was heard; or else a resemblance, in weights that are not the run's first** | Chosen, and [tightened](#a-load-is-no-proof) later. |

- **Resemblance** is a sign test. It pairs rows, and asks of each column which row is larger. Weights that are drawn alike for every row agree with any others half the time, whatever the scale, the rounding or the columns' means. Its one constant is the chance of a false acceptance, and is not tuned to a model.
  Pairing neighbouring columns would be fooled by a column that always begins at 1.
- **The run's first weights** are known by a hash in the table's receipt, one for each rank. One hash for the table would have needed a collective in `attach`, which hangs if one rank attaches again alone. A mirror records them for its eight largest tables, and none for weights that were loaded.
- **A frozen table** always has its first weights, and under `auto` the origin's grid may be coarser than today's. So a row counts as unchanged if it is within half of the largest step on which the origin's row lies.
- **Raw ids.** A new model has only its shared row, which under a fixed seed may equal the origin's. The first version took that for "nothing changes", and `extra_rows="delete"` would then have emptied the table. A shared row now proves nothing while the shard has other rows.
- **Each parameter of a tower** is judged alone, so that a pretrained encoder does not speak for a random head. A part under 1,024 weights may lean on another.

## A load is no proof

The first rule took `load_state_dict` at its word, and a hash that differed from the recorded one as proof of training. Both let wrong weights in ([760](bugs/760-wrong-weights-replace-the-model.md)). Now:

- **Loaded weights are compared too.** They are refused if 512 votes or more show no resemblance, in a table or in all together, or if they are the run's first. Votes are pooled by table, since a sound checkpoint must not fail for one bias that has wandered.
- **A hash proves a later age only in the setting in which it was taken.** Its upper half now stands for the table's size and its last import. A run that begins with loaded or stepped weights voids the earlier run's hash. Only a table that would change can vouch for another.
- **Steps before the first `attach` are heard,** from optimizers and from the count of a fused kernel. Such weights must have been loaded.

| option, reasoned about | why not |
|---|---|
| Accept only `load_state_dict` | It is the simplest rule, and would close the last two cases below. It refuses every restart by `copy_`, which is also how a vocabulary is grown. |
| Hash the leading rows, or their signs, so that a resize does not matter | Leading rows may never be trained, and signs hardly change, so sound checkpoints would be refused. |
| A run's id in the `_metadata` of a `state_dict` | It would tell two runs of one seed apart, but only for `torch.save`, and only for checkpoints that were saved under a mirror. It was [built later](#a-checkpoint-names-its-run). |

## A checkpoint names its run

A [check of the argument below](a-check-of-the-last-arguments.md) found that its first row lacked evidence only because Freshet wrote none. So each module's entry in a `state_dict`'s `_metadata` now has `freshet_run`, a random number of 32 bits. `torch.save` keeps that attribute, `weights_only` loads it, and `load_state_dict` hands it back. [runs.py](../python/src/freshet/torch/runs.py) has it.

**The rule.** A table that would change is refused if its checkpoint names a run, the origin has runs for that table, and none is the same. All earlier checks still apply. A mirror that is accepted adds its run to the table's, and `other_run="replace"` forgets the others. So does an import, and a rollback to before the last addition.

These designs were reasoned about, and each would have refused a restart that must work.

| option | the restart that it refuses |
|---|---|
| The origin keeps one id | Replicas that all attach at once each draw one, and the last to arrive is not the one that saves. The origin keeps the last 64. |
| A new id at each first attach, so that runs forked from one checkpoint differ | One model is mirrored to two clusters, and has room for one id. |
| No id is inherited without a mirror | A daily job loads, trains, saves, and only then attaches. |
| Every model draws an id when it is first saved | `torch.distributed.checkpoint` reads into a new model's own `state_dict`, and so would bring that id back. Only a model that has had a step draws one, and a module's own id proves nothing when it is loaded. |
| Every trained model does | Rank 0 saves while another rank has the mirror, or a moving average is mirrored and is later loaded from its model. So none draws in a distributed job, in a child process, or after a step beside an open mirror. |

Copies and untrained checkpoints have no name. [A try at naming them](bugs/1031-run-first-published-without-a-name.md) let other runs in, and was removed.

**What it does not cover.** Safetensors files, a `state_dict` that was rebuilt as a plain dict, `torch.distributed.checkpoint` and `DistributedModelParallel` all drop the metadata. Those checkpoints name no run, and the first row below holds for them. Two runs that began from one named checkpoint have one id.

**What it costs.** Two checkpoints of equal weights are no longer equal byte for byte. A run that first attached from a copy without the metadata is refused the original, which has another id.

## What no evidence is left of

The origin has the live weights W, and a hash of the first ones. The trainer has weights C, and knows whether `load_state_dict` set them. In each pair of worlds all four are equal, and one world is a restart that must work.

| the restart that must work | the one that should be refused |
|---|---|
| The live run passed through C, saved it, and went on to W. | The live run went to W by another way. C is from another run with the same first weights, or is too small to show that it had others. |
| The run began with a load of C, which was trained elsewhere, and has saved nothing since. | The run began with a load of C, which is untrained, and its later checkpoints were forgotten. |
| The run saved C after one step, and the trainer has read it by `copy_`. | The trainer has drawn its seed's weights, and made that step by hand, in compiled code, or before it imported `freshet.torch`. |
| The run began with random weights F, and C is a checkpoint that was read by `copy_`. | F was a checkpoint that was read by `copy_`, and C is the seed from which F was trained. |

The first two hold for any checkpoint that names no run, [whatever the origin records of the run's history](no-rule-by-behaviour.md#a-checkpoint-of-another-run). The last two hold while `copy_` is a supported way to load. The first and the last have expected failures.

**What it costs.** A checkpoint so old that it no longer resembles the live weights is refused, and needs `other_run="replace"`. So is a restart from the very weights with which the run first attached, unless it loaded them then too.

**Tests.** `test_restarts.py`. Other tests attach unrelated models to the tables of a shared cluster, so their `publisher` fixture makes `"replace"` the default.
