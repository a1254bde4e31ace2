# A tower was not published while gradients were accumulated, or was copied between two optimizers

**Found by.** A tester of the clients, who attacked the fix for [bug 5](05-load-dense.md).

**How it showed.** With BatchNorm, and a step every 4 s, a tower was not published in 90 s. With one optimizer for its matrices and another for its biases,
it was published with half an update.

**Cause.** The fix for bug 5 took a copy for whole if the weights lay still for 0.1 s, or any step began in that time. Forward passes move BatchNorm's statistics,
and few steps begin just then. And the second optimizer's step began in the middle of the update.

**Fix.** When the mirror has to give a copy up, the trainer makes one as its next update begins. An update begins with the optimizer that stepped first
after `attach`, or with one that steps twice while that one does not.

**Tests.** `test_a_tower_is_published_while_gradients_are_accumulated`, `test_a_tower_is_not_copied_between_its_two_optimizers`.

**Cost.** One more copy of the tower in memory, for up to a round. A pause of over 0.1 s between two optimizers was still taken for the end of an edit, until [a later fix](between-two-optimizers.md).
