# A relay that started empty stalled its sibling's lookups

## How it showed

With one partition of 12 million rows, a lookup on the only relay that could answer waited for 1.2 s.

## The cause

A comparison cut its ranges by the size of the sender's table. An empty sibling asked about all keys at once, and the receiver read every row in one call.

## The fix

A subscription says how many rows the receiver has of each table, and ranges are cut to the larger copy. The checks after an override and in a refill are cut in the same way.
A table may grow after that, and keys may be chosen to crowd one range. So neither end looks at more than 32,768 rows for one message, and a range that has more is split.

## Tests

`TestAnEmptySiblingDoesNotHoldUpARelayThatServes`, `TestAComparisonIsCutToTheLargerCopy` and `TestAComparisonOfChosenKeysTakesBoundedStepsAndMissesNoRow`.
With `-heavy`: `TestARelayGoesOnAnsweringWhileItsSiblingStartsEmpty`, whose slowest lookup now took 11 ms, against 7 ms in its control.

## What it cost

`Subscribe` has a new field, of one to five bytes for each table. An older release ignores it. An empty sibling's comparison now takes as many messages as a full one's.

**Found by** the review that made the list of known bugs.
