# Changing rows that exist takes proof of descent

**The problem.** `attach` had to tell a restart from the live run's checkpoint, which must work, from a restart without one, which replaces a trained model. [It guessed](restarts-without-a-checkpoint.md), by a test of signs, hashes of each run's first weights, and hooks that heard every optimizer's steps.
Models that tested the adapters then made it err both ways. Five restarts replaced the live model ([1241](bugs/1241-restart-replaces-the-live-model.md)), one of which left it predicting 498 clicks of 1,000. The run's own checkpoint was refused after weight decay ([1255](bugs/1255-own-checkpoint-refused.md)). After a rescue it did both ([1242](bugs/1242-seed-accepted-after-a-rescue.md)).

**The rule.** Resemblance is no proof. A table's rows may change only if one of these holds, or with `other_run="replace"`.

1. The weights have the digest of a checkpoint that the table's run has saved.
2. Each parameter, and each of a tower's [own buffers](bugs/1590-restart-resets-a-towers-buffers.md), has the run's name: a mirror of that run has had it, or it was loaded from a `state_dict` whose `_metadata` names the run.
3. Nothing changes. Every row is compared.

## How it works

- **The name** lies in the table's receipt, with its last eight changes. So a rollback takes it back with the rows, and the regions hand it to a restored origin. An import ends it. `other_run="replace"`, and a first attach to empty tables, draw a new one whatever was loaded.
- **Digests** lie in group 0's log, each mixed with its run's name. The mirror takes one whenever a mirrored module gives a `state_dict` or is pickled, and when it stops, since a trainer may save afterwards. A thread of its own sends them.
- **Weights that are as they were at `attach` get no digest,** since a seed draws them again. A table that is still frozen would then spoil a sound checkpoint, so it gets the digest of the whole model, provided that some other table has changed. A checkpoint of the weights with which a run begins does not name it either.
- **A fork gets a new name.** A module that is saved with no mirror names the run only if it is as the last mirror left it. Otherwise it draws a name. If that very module is attached later with a proof, or its mirror changes nothing, the name joins the run's proofs. That keeps the daily job working which loads, trains, saves and only then attaches.

## Options

Only the last was built.

| option | why not |
|---|---|
| Only names, with an argument of `attach` for other formats | Every program that uses safetensors, distributed checkpoints, Accelerate, Hugging Face's trainer or TorchRec would have to change. |
| Only digests, which would need no marks on modules | A new mirror after a failure, a step before `attach`, a grown vocabulary and a rescue would all be refused. |
| Digests in the catalog, so that a rescue brings them back | Each checkpoint of each rank would send a catalog to every host. |
| Digests as rows | Embedding tables have no room for rows of another width, and exports and rankers would see them. |
| A digest of a sample, as the old test took | A table with few trained rows has its seed's sample. The same hole was in the old test for equal weights. |
| A digest at each load, so that an unnamed checkpoint may be trained before `attach` | Every load in every process that imports the adapter would pay for it. |
| **Names and whole digests** | Chosen. |

The first digest was a sum of products in 64-bit integers, so that it could run on the weights' device. On one busy core it took 300 MB a second by the clock. XXH3 of a copy takes 10 GB a second of CPU time, and is shorter, so it replaced that before anything was stored. On a GPU it costs one transfer to the host, which was not measured.

The first version (`f2feda45`) let a run name the checkpoints of its first weights. A program that keeps an `init.pt`, and falls back on it, would then have replaced its model, which the old rule had prevented.

An [earlier argument](no-rule-by-behaviour.md#a-checkpoint-of-another-run) said that no record at the origin can help. It assumed that a checkpoint which was trained with no mirror must be accepted by another process. Giving that up is the price of this rule.

## What was tried on it

Of 29 ordinary training programs, with Lightning, Accelerate, Hugging Face's trainer, DDP, FSDP and TorchRec among them, 28 ran and resumed unchanged.
The other had FSDP ignore the mirrored modules, and never averaged their gradients. Its two ranks trained different models, and its distributed checkpoint had one rank's embedding with the other's tower. `attach` refuses that, and accepts the program once it averages them.

## What it costs

- `attach`, each `state_dict` under a mirror, and the mirror's end each read all its weights once.
- `attach` waits for the origin's answer, where it used to go on after 5 s. Without a name or a digest, as after an import, it reads the origin's rows once more.
- These sound restarts need `other_run="replace"` once: from a checkpoint of an earlier Freshet; from the weights with which the run began, if it has saved none since; from a fork; in a new cluster. So does one from a format without names, if it is loaded into other shards, was rounded or edited, or its digest was lost in an outage or a restore.
- The tables share 32,768 digests, and each keeps at least 256. A loop that takes a `state_dict` at each step pushes older checkpoints out.
- A model that was trained before its first mirror looks like an untrained one. So its checkpoint is [refused too](bugs/1592-file-of-first-weights-replaces-the-model.md), once the run has gone on.
- The catalog has a new field, and group 0's entry for trainers too. The older records are still replayed, so that members agree on their digests, but nothing consults them.
