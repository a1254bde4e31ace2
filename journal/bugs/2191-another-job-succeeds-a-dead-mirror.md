# 2191: Another job's mirror is taken for a lone dead mirror's successor

**Open.** Lost data, also in `102c2244`. The author of [the rule](../who-a-ttl-waits-for.md) foresaw it, and a model that [tested the rule](../tries-against-who-a-ttl-waits-for.md) showed it on real processes.

**How it shows.** A streaming trainer and a periodic job mirror different ids of one table, under a `ttl` of 20 s. The trainer is killed between two runs of the job. The next run attaches, and all 10 of the trainer's rows expire with no warning. If the job's first run goes on instead, all 10 stay.

**Cause.** A silent mirror with no running peer is forgotten as soon as a new one attaches. A trainer that returns under a new name sends the origin the same requests.

**Why it stays.** No fix was built. If the periodic job keeps its name, the roster could log that the trainer outlived its close, and take its next run for a peer. That needs a third logged state, and does nothing for a job that has a new name at each run. A whole fix needs mirrors to say which job they belong to.

**Test.** `TestAnotherJobsMirrorIsNotALoneDeadMirrorsSuccessor` is expected to fail.
