# 1241: A restart without a checkpoint, or with another run's, replaced the live model

**Fixed.** Lost data. A model that tested the adapters found it.

**Symptom.** A trainer with a fixed seed started again without its checkpoint. Its vocabulary had grown by ten items, and it set one bias from the day's click rate. `attach` accepted it, and the live model fell from 1,000 clicks predicted of 1,000 to 498.
So it went if both starts loaded one untrained file, after a step before `freshet.torch` was imported, with a wider tower that was untrained, and with one layer from another run. Unnamed checkpoints of another run of the seed, and those of forks, were known to pass too.

**Cause.** `attach` took weights for trained if they resembled the origin's and lacked the hash of the run's first. A seed's weights resemble those that were trained from them, and any small difference changes a hash.

**Fix.** [Changing rows takes proof of descent](../proof-of-descent.md). The test of signs, the hashes and the hooks on optimizers are gone.

**Tests.** `test_a_checkpoint_of_another_run_is_refused_though_it_names_no_run` and `test_a_seed_is_refused_though_the_first_mirror_had_a_copied_checkpoint` were expected to fail, and now pass.
Without the fix, `attach` raised nothing in cases of `test_a_trainer_resumes_from_its_own_checkpoints_and_from_no_other_of_its_seed`, `test_a_checkpoint_of_a_fork_that_no_mirror_has_had_is_refused`, `test_one_layer_of_another_run_is_refused` and `test_a_new_tower_of_another_size_is_refused`.
