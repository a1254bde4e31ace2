# Who a `ttl` waits for

[The roster's first rule](bugs/1250-expired-rows-and-restarts.md) called a mirror missing while one that ran beside it went on. It worked that out anew at each roll call, from who was running just then.
So anything that removed the witness also removed the wait: its [pause](bugs/1995-a-peers-pause-forgets-a-dead-mirror.md), its restart, its close, a [cut](bugs/2027-a-detour-hides-a-dead-mirror.md), or its [being a plain publisher](bugs/2023-a-dead-mirror-expires-beside-a-plain-publisher.md).

## The rule now

A silent mirror is missing while the table goes on without it, whoever publishes. It is forgotten only if it stopped together with its job, and a new job has begun. The log keeps the two facts that this needs.

- **Left behind.** A mirror that ran beside it has reported, and the table has been trained, 45 s into its silence. With a `ttl` of under 450 s that is a tenth of the `ttl`, and at least 3 s. Only its return or `freshet expire` ends this state.
- **Closed.** The last 64 closed mirrors stay listed, so a publisher that attaches again for each epoch remains the peer that it was.

| option | verdict |
|---|---|
| Stop the clock whenever a listed mirror is silent | Simplest, but a stopped trainer would raise an alert each night. An hourly job that is ended by a kill would count only its minutes, where pauses of under a tenth of the `ttl` count today. |
| Never forget a silent mirror | Every job that is restarted smaller, or under new names, would need an operator. |
| Log "left behind" as soon as it is missing | The workers of a job that is being stopped die up to 30 s apart, and the peers of a lost elastic worker hang for minutes. They train nothing while they hang, so the rule asks for training. |
| Log it also when only a plain publisher goes on | A trainer that returns under a new name each morning would stop the clock for good. |
| Forget it once the job has its old size again | That would end the wait for a worker that was replaced under a new name. But the dead count as running for 15 s, so a peer's quick restart looks like growth. |
| Drop a closed mirror once all others have reported since | One of them may die just afterwards, between the closed one's epochs. |
| **The two logged states** | Built. The others were only argued. |

On real processes, under a `ttl` of 20 s and in one run each, a dead mirror kept all 10 of its rows when its peer restarted 8 s later, where `102c2244` lost them all. Beside a peer that attached for each epoch of 2 s, both versions kept them, so only the unit test shows that fix. When the whole job was killed and restarted smaller, they expired in both.

## What it costs

- A worker that is killed on purpose while its peers train on already stopped the clock, with an alert. Their next restart no longer ends that, so it takes `freshet expire`.
- A mirror that is killed for good beside a plain publisher stops the clock until another attaches, or until that command.
- The members of a group compare a digest of the roster, so the Raft protocol is now 11. Older rosters open unchanged.

## What stays open

- If all of a dead mirror's peers restart within the 45 s, the origin gets just the requests of a job that was restarted smaller. `TestADeadMirrorIsStillMissingIfItsPeerRestartsAtOnce` is expected to fail. A change of group 0's leader starts those seconds again.
- If a lone mirror dies, [any new mirror of the table is taken for its successor](bugs/2191-another-job-succeeds-a-dead-mirror.md).
- A plain publisher's training [counts for peers that hang](bugs/2190-a-hung-job-stops-the-clock.md).
- A full origin waits for nobody.
- A mirror that has never reached the leader of group 0 is on no roster.

## Tests that changed

- `TestADeadMirrorIsStillMissingAfterItsPeerRestarts` lost its mark, and passes.
- `TestAPauseOfItsLastPeerDoesNotMakeADeadMirrorForgotten` ended by expecting that the peer's restart made the dead one forgotten, which is the loss above. It now expects it to be missing.
- The tests' `expect` counts the listed mirrors that are not closed. `TestARosterRemembersOnlyTheLastClosedMirrors` bounds the others.
- `TestMirrorsThatAreAllSilentAreMissingOnceAPlainPublisherGoesOn` gives the same times of training as an argument.
- The test of access names the new protocol, and the mutant `expiry-waits-for-no-mirror` makes the same change in the new code.
