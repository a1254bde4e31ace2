# 1594: Under `max_norm` an evaluation stopped the mirror, and solved rows stayed unpublished

**Fixed.** A wrong answer, and a refusal of a correct program. A model that tested restarts of trainers found it. The refusal was new with [1431](1431-updates-by-hand-stay-unpublished.md).

**Symptom.** A trainer updated an embedding by hand, in blocks, and then evaluated for 25 s. The mirror raised `ValueError`. Another solved for its rows with no block or backward pass, and nothing was published or raised.

**Cause.** A call rescales long rows, which a checksum cannot tell from an update. So the watchdog guessed by whether there had ever been a backward pass.

**Fix.** The guess is gone. The watchdog takes a weighted sum of each row as a call would leave it, which rescaling changes only by rounding. A row that is too short to be rescaled must match exactly. That takes 8 bytes a row on the host, and only after 10 s with no safe moment.

**Test.** `test_an_evaluation_under_max_norm_does_not_raise_after_updates_in_blocks` raised without the fix, and `test_rows_that_are_solved_for_under_max_norm_raise_with_no_backward_pass` did not.
