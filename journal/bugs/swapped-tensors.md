# `functional_call` had hosts serve another model's weights, and `torch.export` stopped the trainer

**Found by.** A tester of the clients, with no fault.

**How it showed.** A trainer evaluated other weights with `torch.func.functional_call` between two steps. Hosts served those, in 8 of 8 lookups.
Another exported its model now and then. The mirror met a fake tensor and failed for good, so the next step raised.

**Cause.** Those calls put other tensors into the module while they last, and the mirror's thread looked into the module at any time.

**Fix.** The thread reads only tensors that the trainer has found there in one of its own calls: a step, `mark`, `flush` or `attach`. For a tower those are
[snapshots](half-a-hand-edit.md). For an embedding it is the weight itself, so edits in place are still swept up. To look for those calls on the trainer's stack
was weighed, but a list of their names would never be whole.

**Tests.** `test_tensors_that_stand_in_for_a_models_own_are_not_published`, `test_a_handler_that_closes_during_a_functional_call_publishes_no_other_weights`,
`test_a_weight_that_is_replaced_waits_for_the_trainers_next_call`, `test_a_weight_that_is_computed_is_published_after_a_step_with_no_flush`.

**Cost.** An embedding's weight that is replaced outside a step waits for the next step, `mark` or `flush`, and so does an edit of one that is parametrized.
The mirror logs a warning after a minute, unless that edit went through `.data`. A step or flush inside such a call still takes the stand-ins for the model.
