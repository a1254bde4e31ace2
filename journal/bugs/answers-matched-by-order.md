# After one lost answer, each request got the next one's version

**How it showed.** It was found by reading, beside [bug 36](36-dataloader-workers.md), in which a forked child read
from its parent's sockets. Against a stand-in origin that leaves one answer out, the first request got the second's
version, or the second's refusal, and the last never got an answer.

**Cause.** Both publishers matched answers to requests only by their order.

**Fix.** An answer of `PublishToGroup` carries its request's sequence, and a refusal has it in the trailer
`freshet-sequence`. If that is not the oldest request's, the publisher sends all unanswered requests again on a new
stream, and the origin repeats their versions. Both also do so when a stream has owed an answer for
10 s, which doubles each time that it runs out, since no later answer shows that the last one was lost.

**Tests.** `test_each_part_gets_its_own_answer`, `test_the_origin_says_which_request_it_answers`,
`TestEachPartGetsItsOwnAnswer`.

**Cost.** A new field in the protocol, of a few bytes an answer. With an origin of an earlier release, which leaves it
zero, the clients still go by order. An origin that takes over 10 s to answer is sent up to 16 MiB a group again.

**Found by** the review that made the list of known bugs, as a lead without a test.
