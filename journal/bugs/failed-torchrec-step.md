# After a TorchRec step had failed, half an update of the tower was published

**How it showed.** One of two ranks was killed, and the other's optimizer raised half way through its step. `mirror.close()` in a `finally` clause succeeded, and hosts served that half.

**Found by.** A tester of the clients.

**Cause.** The TorchRec mirror remembered that a step was cut short only for `sys.exit` and Ctrl-C. After an error, the next `close`, `mark` or step took the tower for whole.

**Fix.** An update that raised after it had changed a tower stays open until a step finishes, or the trainer flushes or closes with no exception under way. Embeddings go on being published meanwhile.

**Test.** `test_a_step_that_fails_lets_no_half_of_a_tower_out`.

**What went wrong at first.** Any step that raised counted. A tester of the fix showed that `mark` then published nothing after the `StopIteration` with which TorchRec's pipelines end an epoch. The test has that case too.

**Cost.** None while steps succeed. While every step fails, hosts keep the last whole tower.
