# Part of a mass delete never reached a region

## How it showed

Most of a table was deleted while a region was cut off. The region was still catching up when the origin dropped the tombstones, two bounds later.
Its frontier passed the deletes, and ready hosts served 82,159 of the 202,500 deleted rows.

## The cause

Where old tombstones outnumber the rest of a range of keys, they are dropped although a receiver lacks them. That is safe only if its session then ends,
because the next one deletes by absence. A session ended only if the horizon had risen since it began. But a sweep takes one range a tick, and the first range raises
the horizon for them all. A session that opened part way found the other ranges as it believed them to be, and counted on their tombstones. The sweep then took those out of its backlog.
Dense layers went the same way. After a restart from a checkpoint that was cut during a sweep, it needed no race.

## The fix

Dropping a tombstone that a session's receiver lacks now ends that session, whatever the horizon does (`Feed.forgetTombstone`).

## Tests

`TestASessionThatOpensDuringASweepOfTombstonesLosesNoDelete`, `TestAMassDeleteReachesARegionThatWasCutOff` and
`TestAMassDeleteReachesARegionThatIsCatchingUpWhenItsTombstonesExpire`. `TestASweepLosesNoDeleteOfADenseLayer` has the layers.

`TestFaultsDuringASweepOfBulkDeletes` is a simulated world of 160,000 rows at the real thresholds, whose origin restarts or changes its leader in the middle of the sweep.
Without the fix, both of CI's seeds with a restart fail. A throw-away build with about 30 thresholds shrunk, on which 4 of 80 seeds of bulk deletes had failed, passed seeds 1 to 400 with this fix alone.

## What it cost

A region that is two bounds behind a mass delete may have its session ended at each tick of the sweep, and so catches up only once the sweep is over.

## What was not kept

Sparing the tombstones at or below a session's first horizon would end fewer sessions. But a receiver that never moves its frontier could then keep them in the sender's memory.

**Found by** the review that made the list of known bugs.
