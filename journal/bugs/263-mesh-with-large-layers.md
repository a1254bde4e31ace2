# A mesh with large layers refuses after faults until the writes stop

**Fixed in part.** The causes that repeat are fixed.

**Found by** a model that read the journal for known faults.

**How it showed.** The audit's `large-layers --seed 6602030`, at times. Routes changed 19 to 28 times. [More](83-large-layers.md).

**Causes.**

1. A layer started over when its import moved to the sibling.
2. When only the importer lost the origin, it gave up after a second, and its sibling then waited another second for it.

**Fix.** An importer [sends its siblings](../../internal/feeding/replica/succession.go) the part of a layer that has arrived, as it grows, once the layer has been under way for a twentieth of the target.
A sibling subscribes with that part, as the importer would have. And it [does not wait](../../internal/feeding/failover/importer.go) for a relay that must have given up.

**Cost.** A slow layer crosses from a relay to each sibling twice, and each sibling holds up to one partial layer for a partition.

**Tests.** `TestALargeLayerMeetsTheBoundThoughItsImportMovesToTheSibling` still refused for 0.9 s with only the first fix. `TestALargeLayerMeetsTheBoundThoughItsImporterDies` is new.

**A layer that has changed.** A part was of no use once the sender had a newer version, so a layer that was published again while it crossed started over with each new session.
A feed now [keeps the interrupted version](../../internal/feeding/feed/resume.go) for 15 s, and finishes it if the next subscriber has its beginning. The frontier then moves, as it would have without the fault.
Doing so always failed `TestANewSessionGoesOnWithThePartOfALayerThatHasArrived`, which counts the bytes, so it is done only once the layer has waited for half a target.
That holds one old version for each feed, for 15 s longer than its session did. It is not done across eras, since the origin may have lost that version.
`TestALargeLayerThatHasChangedMeetsTheBoundThoughItsImporterDies` refused for 1.4 s without this, and `TestANewSessionFinishesTheVersionOfALayerThatItsReceiverHasBegun` tests its conditions.

**Left.** Another sender has only the newest version. So such a layer still starts over at a change of leader or of route, and if its last piece had left but not arrived.
`TestALargeLayerThatHasChangedMeetsTheBoundThoughItsSenderIsLost` is expected to fail.
The audit's seed was played once after the fixes, and held, though one region failed lookups for 151 s. It had failed only at times, so that proves little.
