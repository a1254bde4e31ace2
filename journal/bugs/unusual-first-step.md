# After an unusual first step, a tower was copied between its two optimizers for the whole run

**Found by.** A tester of the Python client, who attacked [the fix for two optimizers](tower-never-still.md).

**How it showed.** `GradScaler` skipped the first optimizer in the first iteration, and 78 of 79 towers that hosts served had half an update.
After one `with mirror.step():` before training, 19 of 80 had.

**Cause.** Whatever stepped first after `attach` was taken for the start of every update. If that never stepped again, every step was taken for one.

**Fix.** A step that repeats begins a new update, and the steps that follow it belong to that. And if the optimizer that was taken for the first
has new gradients when another steps, a backward pass came between them, so the other is the first from then on.

**Tests.** `test_an_update_begins_with_its_first_optimizer_after_an_unusual_step`.

**Cost.** With several optimizers, each step sets an attribute on its gradients. [Two more cases were fixed later](between-two-optimizers.md).
