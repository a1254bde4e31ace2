# Restarting every node in turn

## A host that drains for 300 ms fails lookups

The first test of a rolling restart passed four times of four. It was too kind: its rankers had known both copies of each shard from the start.
A large host loads its disk for minutes, and a client forgets a host that no relay has listed for one. So when the operator sees `/readyz` and stops the twin,
a client may not hear of the first host for another five seconds. With a ranker that starts while a host is down, the test failed at once.

| option | verdict |
|---|---|
| the client asks the relays again before it gives up | every client in every language must do it, and a region that is really out refuses more slowly; not built |
| the host drains until lookups stop coming | a ranker that asks once a second looks like silence; not built |
| the host says "not ready" and answers for 8 s more | chosen: that outlasts a report (1 s), a client's refresh (5 s) and a reconnection (1 s) |

## A relay waits for the frontier

A relay that has just started cannot know what it fed before, so it vouches for nothing until its frontier passes its own start.
On a full link that takes the staleness target, 10 minutes. It feeds running hosts meanwhile, and lookups do not notice.

We looked at letting a relay that stops cleanly hand its word to its sibling. That is unsafe as it stands: a life in between, which the sibling
never saw, may have fed hosts, and an old disk would hide it. Twenty minutes for each upgrade did not seem worth a subtler rule under promise 2.
