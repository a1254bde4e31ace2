# A mesh with large layers refuses after faults until the writes stop

**Fixed in part.** The one cause that repeats is fixed.

**Found by** a model that read the journal for known faults.

**How it showed.** The audit's `large-layers --seed 6602030`, at times. Routes changed 19 to 28 times. [More](83-large-layers.md).

**Causes.**

1. A layer started over when its import moved to the sibling.
2. When only the importer lost the origin, it gave up after a second, and its sibling then waited another second for it.

**Fix.** An importer [sends its siblings](../../internal/feeding/replica/succession.go) the part of a layer that has arrived, as it grows, once the layer has been under way for a twentieth of the target.
A sibling subscribes with that part, as the importer would have. And it [does not wait](../../internal/feeding/failover/importer.go) for a relay that must have given up.

**Cost.** A slow layer crosses from a relay to each sibling twice, and each sibling holds up to one partial layer for a partition.

**Tests.** `TestALargeLayerMeetsTheBoundThoughItsImportMovesToTheSibling` still refused for 0.9 s with only the first fix. `TestALargeLayerMeetsTheBoundThoughItsImporterDies` is new.

**Left.** A part is of no use once the sender has a newer version of the layer. So one that is published again while it crosses still starts over with each new session. `TestALargeLayerThatHasChangedMeetsTheBoundThoughItsImporterDies` is expected to fail.
The audit's seed was played once after the fixes, and held, though one region failed lookups for 151 s. It had failed only at times, so that proves little.
