# A mirror's flush succeeded after an override had lost its rows

**How it showed.** A trainer's last steps were published while one origin node was down. The other two were lost, and the survivor was overridden while the trainer evaluated.
Its `flush` and its block then succeeded, with all 200 rows a step behind at the origin. The job ended with status 0, so nobody restarted it.

**Found by** a tester of the clients.

**Cause.** [An override fences every writer](27-override-lets-trainer-back.md), but only a publish hears of that. A flush that found no changed row sent none.

**Fix.** Every flush ends with a publish of no rows to each group. It is not an opening, which a group that has lost the writer might take.

**Tests.** `test_no_flush_succeeds_after_an_override_has_lost_the_last_rows`, `test_an_idle_trainer_that_was_replaced_fails_its_flush`.

**Cost.** One more round of commits for each flush. A flush with nothing new now needs every group of the origin, and raises `FencedError` if its trainer has been replaced.
