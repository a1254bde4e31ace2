# Many trainers that open together, or many publishes that time out, can stall the origin

**Fixed in part.** Found by a model that read the journal and the documents. Both halves have now been shown, with 48 groups, TLS, three origin nodes and two relays on one core, and the trainers on two others. Each figure is one run, on a busy machine.

**Openings.** 1,024 Go trainers open together, and each publishes one batch.

| code | all published after | leaders lost |
|---|---|---|
| before the fix of 425 | 22 s; 13 s | 0; 0 |
| with it | 39 s; none in 42 s | 57; 0 |
| with it, but openings overtake nothing | 19 s; 14 s | 0; 0 |
| tried: hold such refusals for up to 5 s, until the openings have passed | 555 in 41 s; 19 s | 72; 1 |
| with it, and trainers that only open | opened in 14 s; 13 s | 0; 0 |
| tried, for those: a node asks group 0 about 16 writers at a time | none opened in 42 s; 32 s | 190; 43 |

So the rule that an opening overtakes other writers' requests, from the fix of 425, made this worse: every first batch was refused, and sent again while others opened. Neither try at a remedy was kept.

**Fix.** That rule protects a writer that reads rows and leaves them alone. So an opening now overtakes a request only once the group has been read since, or if the request's rows were overtaken too. Every read of a leader's rows goes through `confirmedView`. It notes the read under the lock with which entries join the log, and waits for any request from before the opening that has joined already.

These runs alternated, with nodes and trainers on the same three cores: `BenchmarkIntakeOpen -origins 3 -groups 48 -shards 1 -regions 1 -hosts 0 -open-timeout 45s`.

| code | all published after | leaders lost |
|---|---|---|
| before | none in 45 s; 21 s | 109; 2 |
| with the fix | 17 s; 18 s | 0; 0 |

**Tests.** `TestTrainersThatOpenTogetherSendTheirFirstBatchesOnce`. `TestAStalledRequestDoesNotLandAfterASuccessorHasReadItsRow` and `TestAReadWaitsForAStalledRequestThatHasJoinedTheLog` keep 425 closed, and the scripts of 127 and 425 still pass.

**Cost.** A read takes the node's lock once more, and just after an opening may wait for one commit.

**Open.** A crowd that reads as it opens, as mirrors that resume do, still sends its first batches twice. Nothing limits the openings under way, and [earlier runs](../opening-a-thousand-trainers.md), in the full shape, lost leaders without that rule too.

**Timeouts.** 32 trainers kept 128 publishes each in flight, with a timeout of 1 s. In 25 s, 5 succeeded and 97,000 timed out. No leader was lost, and a publish succeeded 1.7 s after they stopped. With every queue in order of arrival, each request's turn comes when its time is nearly up. `TestCallersThatTimeOutLeaveTheOthersHalfOfThePath` showed that on one narrow path: 5 publishes succeeded where there was room for 100.

**The timeouts are fixed in both clients,** by [a window that follows each group's pace, and by passing over batches that cannot make it](../queues-for-each-node.md#timeouts). That test now passes.

[Four more remedies gained nothing](../opening-a-thousand-trainers.md#after-the-rebuild), and leaders are still lost where the nodes share full cores with the trainers. The leader of group 0 answered 131,072 questions at once. Neither half has been seen to lose a publish or give a wrong answer.
