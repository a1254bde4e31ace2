# Trainers that each missed another origin node could not publish, and host names made a node sick

**How it showed.** Two trainers each could not reach one origin node, and not the same one. After 75 s neither had published, and status had no warning.
And a trainer that was given two of the nodes by host name made the third one sick.

**Cause.** A trainer could publish only to a leader that it reached, and relied on that node finding itself sick, by having fewer publishers than both others. Two such nodes tied.
A node that was watched under two spellings of its address counted the trainer twice.

**Fix.** Each node says which leaders it reaches. A client that has for 6 s heard of a later leader only in that way sends its stream to that node, which [passes it on](../../internal/node/intake/pass_on.go)
in order and with no retry of its own. So a trainer needs only some node that reaches each leader. Each client also gives a random number with its watches, and is counted once.

Comparing sets of clients was the other way. It fails with three trainers that each miss another node, since all three are then sick.

**Tests.** `TestTwoTrainersThatEachMissAnotherOriginNodeCanPublish`, `TestATrainerThatIsGivenHostNamesMakesNoOriginNodeSick`, and for Python `test_a_trainer_publishes_through_a_node_that_reaches_the_leader`.

**Cost.** Three new fields in the API, which older clients ignore. Rows that are passed on cross the training site twice. Reads, exports and drops still need the leader itself.

**Found by** the review that made the list of known bugs.
