# One Ctrl-C in a loop with two optimizers published half an update

**How it showed.** A plain loop got SIGINT at a random moment. In 5 of 200 trials hosts then served the first optimizer's half, and no error said so.

**Found by.** A tester of the clients.

**Cause.** The signal came in the mirror's own hook, before that had noted that the update was open. Its `finally` clause ended the step all the same, and kept the tower as a whole one.

**Fix.** A step whose hook was cut short does not end, like one that raises. It lasts until the next step or flush.

**Test.** `test_ctrl_c_just_after_the_first_of_two_steps_publishes_no_half_update`.

**Cost.** A trainer that catches such a signal and then idles publishes nothing until its next step or flush.
