# Random weights passed for a checkpoint

**Fixed.** Found by a model that tested [the check of restarts](../restarts-without-a-checkpoint.md). In two ways a trainer that had lost its checkpoint still replaced the live model.

- **A copy.** A moving average or a target network begins with `average.load_state_dict(model.state_dict())`, and any load counted. Now one does not if its tensors are the unwritten weights of a module that was never loaded.
  The first draft looked only at the memory. That would have disowned `torch.distributed.checkpoint`, which reads into the model's own `state_dict`, so the counts of writes are compared too.
- **A fixed seed, where no mirror saw the run begin.** The seed's weights resemble the trained ones, and only a recorded hash tells them apart. No table from before the upgrade has one, nor has a model that was first attached from a checkpoint, or whose number of ranks has changed.
  Now a resemblance counts only if some table of the mirror has such a hash.
- **Cost.** On such tables, a trainer that loads by `copy_`, `from_pretrained` or a pickle is refused until it has attached once with `other_run="replace"`. Its weights could be a seed's.
- **What remains.** Random weights that have been through a file or a deep copy of the `state_dict` are a checkpoint of step 0, and are taken for one.
- **Tests.** `test_a_copy_of_an_untrained_model_is_no_checkpoint`, `test_a_fixed_seed_is_refused_though_no_mirror_saw_the_run_begin`, `test_a_checkpoint_that_was_read_into_the_models_own_state_dict_counts`.
