# A tower was published between the steps of its two optimizers

**Found by.** A tester of the Python client. The second case is what [a fix](unusual-first-step.md) left over.

**How it showed.**

- `sys.exit` or Ctrl-C came after one optimizer's step and before the other's. The last flush left that half of an update on the hosts, with no warning.
- `GradScaler` skipped the first optimizer in the first iteration, and gradients were zeroed in place. Copies were then made between the two for the whole run.
- The trainer paused for over 0.1 s between the two.

**Cause.** PyTorch does not say which steps make one update. The mirror inferred it from their order, and from gradients being replaced.

**Fix.** The mirror keeps track of which of a tower's parameters have had their step. An update is over when all have
that some optimizer trains, or when one that has gets a new gradient or another step. A hook tells of a new gradient, however the old one was zeroed.
Until then no [snapshot](half-a-hand-edit.md) is taken, and a trainer that is stopped publishes the one from the update's beginning, with a warning.

Two kinds of steps give nothing to go by, and raise a `ValueError` that says to use `with mirror.step():`. They are those inside the backward pass,
and those with no backward pass that are not in the order in which their optimizers are listed. An optimizer that is not listed is known only from its first step.

**Tests.** `test_a_signal_between_two_optimizers_publishes_no_half_update`, `test_an_update_begins_with_its_first_optimizer_though_gradients_are_zeroed_in_place`,
`test_an_optimizer_that_seldom_steps_holds_back_only_the_last_update`, `test_steps_that_cannot_be_told_apart_are_refused_outside_a_step_of_the_mirror`.

**Under DDP, FSDP and torch.jit.** `test_no_pause_between_two_optimizers_lets_half_an_update_out` has a plain module, DDP, a script, a trace and `torch.compile`.
All had the bug, and the fix holds for all. `test_a_tower_that_fsdp_shards_is_refused` shows that both kinds of FSDP are refused, before `attach` or after. All ran on one rank.

**Cost.** Those two refusals, and a hook on each parameter of a tower that has several optimizers. If one of them sits an update out, and the trainer then
idles or is told to stop, that one update is held back: nothing says that it is over. A `flush`, or leaving the block normally, publishes it.
