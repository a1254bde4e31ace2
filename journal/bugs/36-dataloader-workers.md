# A `DataLoader`'s workers crashed the trainer, or jammed its publisher

**How it showed.** The README's trainer with four workers died with `Check failed: next_worker->state == KICKED`. Beside
plain forks, some children aborted, and the parent's publishes failed or were never answered.

**Cause.** gRPC's fork support restarts its threads in the child, on a copy of the parent's state and with its sockets.

**Fix.** Importing `freshet` sets `GRPC_ENABLE_FORK_SUPPORT=0`. gRPC's core reads that at its first channel, so it also works
if `grpc` has been imported. If the program has made a channel already, the clients close their connections for the moment
of each fork. They do so whenever `grpc` was imported first, until a child has seen that no thread was restarted.

Clients that were made before a fork could hang in the child. They now raise there, and closing them does nothing.

**Tests.** `test_a_trainer_with_a_dataloader_runs_to_its_end`, `test_a_child_that_never_uses_the_publisher_is_not_aborted`,
`test_a_fork_fails_no_publish_of_the_parent`, `test_forks_do_no_harm_whatever_was_done_with_grpc_first`,
`test_a_child_is_refused_its_parents_clients_and_leaves_them_working`, `test_grpc_that_was_imported_with_fork_support_is_refused`.

**Cost.** The setting holds for all of the program's gRPC, and for the programs that it starts. A child that was forked while
gRPC was running cannot make clients of its own. Where connections have to be closed, a fork took about 20 ms, and at 12 forks
a second one thread made 200 to 450 publishes in 8 s, against 640 to 780.

**What failed.** Leaving an explicit `GRPC_ENABLE_FORK_SUPPORT=1` in force, and closing connections for each fork: the program
hung. So it is overridden, or refused if `grpc` was imported with it.

**Found by** the review that made the list of known bugs.
