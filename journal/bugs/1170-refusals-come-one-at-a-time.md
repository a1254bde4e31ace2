# 1170: A publisher with many open calls gets its refusals slowly

**Open.** It loses nothing and serves nothing wrong. The code is the same in `4cdef8e7`.

**Symptom.** In [a recorded run](../a-record-after-the-full-rate.md), a rollback stopped trainers that had hundreds of calls open, and went on making ten a second.
Some calls got `ErrRolledBack`, but most waited for all of their 60 s and then said that the origin had not acknowledged the rows. Nothing that those trainers sent after the rollback was published.

**Cause.** A refusal that is final, such as a guard's or a rollback's, ends the group's stream with `errRestart`. The `Finder` takes that for a passing failure, and soon pauses for 100 to 200 ms before each new stream.
So each group gives about seven refusals a second. Good batches of the same publisher wait behind them.

**A likely fix,** which was not tried: no pause after a stream that has finished a part, since that is progress. A part that was damaged on its way also ends its stream with `errRestart`, and should keep its pause.

**Test.** `TestEveryOpenCallGetsItsRefusal` is expected to fail. Of 100 calls that a guard refuses, 75 timed out after 3 s.
