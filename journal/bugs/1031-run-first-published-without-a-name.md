# 1031: `attach` refuses a checkpoint of the live run, if that run was first published without its name

**Open.** A false refusal, found by a model that tested the rule. It loses nothing, and `other_run="replace"` gets past it.

**Cause.** A module that is trained with no mirror [draws its id](../restarts-without-a-checkpoint.md#a-checkpoint-names-its-run) when it is saved. If its weights have reached the cluster without that id, the mirror has drawn another. These programs were refused:

- A trainer saves checkpoints, and a separate step publishes each. The first was saved before any step, or while one table was still frozen.
- A `deepcopy` of the model, such as its best epoch or its moving average, was mirrored, and later the model's own checkpoint is.
- The live weights were read by `copy_`, by `from_pretrained` or as a pickled model, trained with no mirror, and saved.

| option, reasoned about | why not |
|---|---|
| Only a mirror draws ids | It ends most of these, but accepts again a run of the same seed that was never mirrored. |
| A module that was once saved without a name draws none | It does the same to any run that has called `state_dict` before its first step. |
| An untrained checkpoint offers an id, which its first mirror takes | Two runs from one such checkpoint would share their id. |
| Keep the id in the module, so that copies and pickles have it | It would help only modules that have an id when they are copied. It was not tried. |

The first three exchange a clear refusal for a wrong model that is published in silence.

**Test.** `test_a_checkpoint_is_accepted_though_its_run_was_first_published_without_a_name` is expected to fail.
