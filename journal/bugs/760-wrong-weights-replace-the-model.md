# A trainer with the wrong weights replaced the live model

**Fixed in part.** [Bug 720](720-random-weights-pass-for-a-checkpoint.md) had left it. `attach` accepted another run's checkpoint and an untrained one. It accepted a fixed seed after a resize, after steps before `attach`, and after another run had been imported or loaded over the table.

- **Fix, options and what remains:** see [the decision](../restarts-without-a-checkpoint.md#a-load-is-no-proof).
- **Another run from the same seed** is refused if [its checkpoint names its run](../restarts-without-a-checkpoint.md#a-checkpoint-names-its-run). `test_a_checkpoint_of_another_run_is_refused_though_it_names_no_run` is expected to fail.
- **A rollback into an earlier run** left the later run's hash. That is [785](785-seed-after-a-rollback-into-its-run.md).
- **Tests.** In `test_restarts.py`: `test_a_checkpoint_of_another_run_is_refused`, `test_a_fixed_seed_is_refused_after_a_resize`, `test_a_fixed_seed_is_refused_after_steps_before_attach`. All of `test_runs_and_seeds.py`.
  `test_the_first_weights_of_a_fixed_seed_are_refused_also_from_a_checkpoint` replaces a test which expected that checkpoint to be accepted.
- **Expected to fail:** `test_a_checkpoint_of_another_run_from_the_same_first_weights_is_refused` and `test_a_seed_is_refused_though_the_first_mirror_had_a_copied_checkpoint`.
