# One signal published half a tower, or dropped a trainer's last steps

**Found by.** A tester of the clients, who attacked the fixes for bugs [4](04-leaving-drops-rows.md) and [5](05-load-dense.md).

**How it showed, and why.**

- `sys.exit` or Ctrl-C came in the middle of a step or of `load_state_dict`. Leaving then flushed, and so a tower that was half of two updates
  stayed on the hosts for good. The fix for bug 4 had brought this about.
- The first signal came while the end of the block was waiting, and all rows were dropped, with exit code 0 and no word. So they were if a signal to the whole
  process group also ended a `DataLoader`'s workers, for which PyTorch raises in the main thread. Any exception out of the wait stopped the mirror.

**Fix.** A `step()` block that raises now stays open, as an optimizer's step does. If a request to stop finds a step open, or has come out of `load_state_dict`,
the last flush leaves dense tables out, and warns. The end of the block waits on through the first request to stop and through PyTorch's errors, and logs it if it gives up.

To hold the signal back until the step ends would lose nothing. We did not, since it means changing the program's signal handlers at every step, and a step that hangs could not be interrupted.

**Tests.** `test_a_trainer_that_is_told_to_stop_publishes_no_half_update`, `test_leaving_waits_through_all_but_a_second_request_to_stop`.

**Cost.** After such a signal a tower lacks up to `dense_every` seconds of training. With TorchRec a step includes the forward and backward passes, so that is the usual case there.
A trainer that catches the exception inside the block, or is stopped between the steps of two optimizers, still has its model published as it is.
