# A refresh undid a stand-in's new reader

**Fixed.** Found by a model that tested the fixes to the adapters and imports. Calls raised that the reader was closed. A `train` with no argument and TorchScript layers raised too, and an `eval()` during a refresh was lost.

**Cause.** The template did not take the reader over. The others were from calling `train(True)`, from a hook on the original, and from a missing lock.

**Fix.** It takes the reader. Modes are set by `train()` and `eval()`, under the refresher's lock, and the hook is gone.

**Test.** `test_a_reader_that_is_assigned_outlasts_refreshes`, `test_a_refresh_that_is_under_way_undoes_no_eval`.

**Cost.** `eval()` and `to()` wait for a refresh.
