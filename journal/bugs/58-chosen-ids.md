# One publish with chosen ids hung the origin, and again at each start

## How it showed

25,000 ids whose keys shared their leading 32 bits cost an origin node 3 to 12 s of CPU, against 0.2 s for others. The cost was quadratic, and the log repeated it at each start.

## The cause

The scramble from id to key has no secret. A search read the record of every key with the same prefix. A segment at the index's greatest depth grew without limit, and an insert moved all of it.
The check for duplicate ids hashed them with a known multiplier.

## The fix

A search bisects the keys of one prefix. A full segment at the greatest depth is cut at its middle key, as a B-tree's leaf is (`store/crowd.go`), so an insert moves at most 8,192 entries.
The check for duplicates has a secret seed. No publish is refused, and no format changes.

Taking a dense layer out of a backlog was linear in the layers that wait, so many deletes in a dense table were quadratic too. They are in a heap now.

## Tests

`TestChosenIDsCostAboutWhatOthersDo`, `TestKeysThatShareAPrefixAreNotQuadratic`, `TestChosenKeysMakeNoLongSegmentAndNoLongSearch`,
`TestASearchThatAFlippedKeyLeadsAstrayReadsThatKey` and `TestChosenIDsAreCheckedAboutAsQuicklyAsOthers`.

## What it cost, and what is left

A lookup tests one more pointer. Chosen keys still cost more than others, by a bounded factor.
[A crowded range was at first still one long step](crowded-range-is-one-step.md) for the digests of members and the checks of a refill.

**Found by** the review that made the list of known bugs.
