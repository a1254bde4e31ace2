# 1031: `attach` refused a checkpoint of the live run, if that run was first published without its name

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
| Keep the id in the module, so that copies and pickles have it | Alone, it helps only modules that have an id when they are copied. |

The first three exchange a clear refusal for a wrong model that is published in silence.

**A fix that was removed.** It [let other runs in](1180-hand-trained-run-shares-a-name.md) too. The rest of this page describes it as it was in `c9495b16`. Weights leave a module with a name, or with the promise of one.

- A copy of a module that has an id gets that id.
- A module that has none yet gives a *promise* with each checkpoint and copy: the id that it will have if it ever draws one. Whoever receives the weights does not take it as its own, so two runs from one untrained checkpoint still differ.
- A mirror that closes with no step block, and whose weights no optimizer has stepped, has only passed them on. It records their promise at the origin, as a *source*. A checkpoint that is named so is accepted.
- The next mirror of that table makes the origin forget the source, since it may train the weights into another run. The table then has only that mirror's id.

The origin needed no change, since it keeps ids as opaque numbers. A mirror that has a source sends two more requests when it closes. The README's loop has none.

**What it costs.** Checkpoints of a model that was never loaded now have a random number, even before its first step, so equal weights may differ in their bytes. A run that changes the weights of an untrained checkpoint by hand, with no optimizer and no step block, passes for a mirror that has only passed them on, as a moving average must. It then shares the id of the run that saved that checkpoint.

**What remains.** These are still refused, and the changelog has the remedy.

- The live weights were read by `copy_` or `from_pretrained`, and trained with no mirror. Another run reads its first weights in the same ways, and a bare tensor says nothing of where it came from.
- The model was pickled whole, and trained with no mirror. Pickles carried the id at first, which broke `test_a_model_that_is_saved_between_two_steps_holds_nothing_of_the_mirror`. So this is a choice.
- The mirror that passed the weights on was killed before it closed. Until then it might have begun to train them.

**Tests.** `test_a_checkpoint_is_accepted_though_its_run_was_first_published_without_a_name` is expected to fail. So are four tests beside it, for a frozen table, a moving average, a copy and a load by hand.
