# A Ctrl-C that was caught could freeze a process's Python clients

**Found by.** A tester of the Python client, who attacked [the fix for a hanging `close`](ctrl-c-hangs-close.md).

**How it showed, and why.**

- With `grpc` imported before `freshet`, lookups hung for good after 2 to 5 interrupts. An interrupt left a gRPC channel locked. The reader then closed it,
  which never ended, while it held the gate that keeps calls and forks apart. That earlier fix had brought this about.
- A publisher hung once in about 1,800 interrupts. Its caller was left holding a `Future`'s lock, for which a lane then waited with its own lock held.

**Fix.** A connection is closed outside the gate, and only a fork waits for that, for at most 5 s. A part's answer is no longer a `Future`, and shares no lock with those who wait for it.

**Tests.** `test_a_connection_that_is_stuck_in_closing_holds_up_no_other`, `test_a_fork_waits_for_a_connection_that_is_closing_but_not_for_good`,
`test_an_answer_can_be_given_wherever_the_wait_for_it_was_interrupted`.

**Cost.** A connection that was left locked stays open, with the thread that tries to close it.
