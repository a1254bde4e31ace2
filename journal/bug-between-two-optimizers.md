# A tower can be published between the steps of its two optimizers

**Open.** `test_a_signal_between_two_optimizers_publishes_no_half_update` and
`test_an_update_begins_with_its_first_optimizer_though_gradients_are_zeroed_in_place` show it.

**Found by.** A tester of the Python client. The second case is what [a fix](bug-unusual-first-step.md) left over.

**How it shows.**

- `sys.exit` or Ctrl-C comes after one optimizer's step and before the other's. The last flush leaves that half of an update on the hosts, with no warning.
- `GradScaler` skips the first optimizer in the first iteration, and gradients are zeroed in place, as by `zero_grad(set_to_none=False)`. Copies are then made between the two for the whole run.

**Cause.** PyTorch does not say which steps make one update. The mirror infers it from their order, and from gradients being replaced.

**What was tried.** New gradients show where an update begins, which mended the second case under PyTorch's default. Two more rules were weighed, and not built.
To go by the order in which optimizers are listed would break programs that step them in another. To hold a tower back whenever an optimizer has yet to step
would drop the last training of programs in which one steps only now and then.

**Until then.** Put the steps of one update inside one `with mirror.step():`.
