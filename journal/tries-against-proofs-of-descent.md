# Tries against proofs of descent

A model that had not written them tested [proofs of descent](proof-of-descent.md) and five smaller fixes to the mirror, with trainers as separate processes on a real local cluster.

## Found

| bug | new with the change | state |
|---|---|---|
| [1590](bugs/1590-restart-resets-a-towers-buffers.md): a tower's buffers needed no proof | no | fixed |
| [1591](bugs/1591-empty-vocabulary-deletes-the-model.md): nor did deletes | no | fixed |
| [1592](bugs/1592-file-of-first-weights-replaces-the-model.md): a file of untrained weights named the run | in one of two cases | fixed in part |
| [1593](bugs/1593-replaced-job-vouches-for-itself.md): a replaced rank vouched for itself | no: `4783cbfe` accepted both ranks | fixed |
| [1594](bugs/1594-watchdog-and-max-norm.md): an evaluation under `max_norm` raised | yes | fixed |
| [1595](bugs/1595-checkpoint-before-the-first-step.md): a save at step 0 was refused | yes | fixed |

The first script for 1593 did not show it. Its job trained without a pause, and probably stopped before its successor had named a run.

## What held

These ran once each, with the fixes above, on safetensors checkpoints. In each a fixed seed was refused, and the run's own checkpoint accepted.

- A table with a fixed step, and one with a `ttl`, though no row expired. The trainer was killed a second after a flush, saved while all three origin nodes were down, and attached while they were down.
- A certificate for one model.
- A cluster and a checkpoint of `4783cbfe`, upgraded. The old checkpoint needed `other_run="replace"` once, as the changelog says.

A trainer that killed itself on the line after its save was refused at its restart. That is a known issue.
A named model that is reset by hand is still accepted. It is rightly listed among [what nothing records](../docs/guarantees.md#what-nothing-records): training may reset layers too, and makes the same writes.

## The altered tests

- `test_restarts.py` was not as strict. `test_the_first_weights_of_a_fixed_seed_are_refused_also_from_a_checkpoint` used to save after a mirror that changed nothing, and was changed to save with no mirror. That hid 1592, and `test_first_weights.py` has the old case again. Its other changes follow from the new rule. Several checks of a refusal's wording are gone, with the messages.
- `test_whole_towers.py` and `test_layouts_across_changes.py` only gained `other_run="replace"`, and assert the same.
- `test_rollback.py` is stricter: it also refuses the undone run, and accepts an earlier checkpoint.
- `test_a_mirror_refuses_a_table_that_has_another_layout_of_its_size` had been left expecting the refusal at `close`, and failed. It now expects it at `attach`, and compares every row of the origin's table.
- The ledger's test of runs went with the code that read them. Its replacements pin the replay of older logs, and the rule for proofs.
- The FSDP program that now averages its ignored parameters' gradients asserts the same. Without that its ranks train different models, so the change is fair.

## A failure with no known cause

`test_two_ranks_are_served_in_two_regions` had failed once on a busy machine, and its output was lost. The example passed 12 runs of 12 at idle priority, under a load of about 300.
It does fail if its embeddings arrive over 10 s after its towers, but in four timed runs on one core the longest such wait was 0.9 s.

One `close` in `test_replaced_weights.py` passed its timeout of 60 s, at idle priority under that load. Starvation is the likely cause, and was not proved. That test passed at ordinary priority.

## Leads

- Ranks are judged one by one. If only some have a proof, those publish while the others raise.
- A `state_dict` of only some of the mirrored modules may put the digest of the whole model out of step. That matters to a table that is frozen at first.
- An embedding with `max_norm` inside a tower is still checksummed exactly, so a long evaluation may raise.
- A row that a coarser grid has rounded to zeros gets no slack, so equal weights may be refused after an import.
- Rollbacks, rescues and releases were read, and their tests run, but no new script tried them.
