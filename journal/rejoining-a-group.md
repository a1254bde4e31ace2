# A member trusts no disk after a start

**The problem.** Raft assumes that a member remembers its votes and entries. A restored disk breaks that
with valid checksums. With no rule against it, seed 3 of the simulation overwrites an acknowledged entry.

The design's rule was: a member counts in no quorum until a leader confirmed without it has caught it up,
or it has heard from all others *and holds the most up-to-date log*.

| option | simulation |
|---|---|
| Trust the disk | loses acknowledged entries |
| The rule to the letter | 128 of 200 seeds end with no leader, for ever |
| Hear from all others, then vote as usual | loses acknowledged entries |
| **Hear from all others, then vote only for logs as good as the best heard of (the floor)** | 10,000 seeds pass |

The letter of the rule deadlocks after a power cut on all nodes. The logs then differ a little, only one
member holds the best, and it needs a vote from one that does not. The floor gives the same protection: a
member votes as if it held the best log. It may acknowledge entries before it has reached the floor, because
to acknowledge an entry is to hold all before it. The first and third options live on as planted bugs in
`internal/publishing/group/export_test.go`.

**Smaller parts of the rule,** and what the simulation says when each is taken out:

| part | seeds that then fail |
|---|---|
| Take the highest term heard of, and spend the vote in it | 44 of 600: false freshness, lost entries, two leases |
| A heartbeat names the term of its commit index, so a rolled-back follower finds out | 44 of 300: Raft panics |
| Requests for votes, and entries for learners, wait for the sender's fsync | 4 of 600: no leader |
| An id does not help to commit its own removal | 0 of 600: it rests on reasoning alone |

The first of these failed no seed at first. The simulated successor always told the rolled-back member its term
in a heartbeat. It took a successor that has itself restarted, and only answers questions, to show the hole.

**Founding** is the same rule: an empty node that has heard from every node that nothing exists holds the best log.
So there is no `init` command and no bootstrap flag to leave switched on. The price is that a first start needs all nodes.

**What it costs.** With one member down, restarting a second stops the group, where plain Raft would go on.
`freshet override` is the way out, and says what it risks.
