# A full mesh can pass the bound while a region changes its relays

**Open.** No fix has been tried. `TestAFullMeshMeetsTheBoundWhileARegionReplacesItsRelays` shows it.

**How it shows.** A region that feeds another replaces its relays, or changes its shards, while the links have no room to spare. The other region falls past the bound, and refuses until it has caught up.
No answer is wrong. In the lab, a mesh at 0.6 refused one shard twice, for some minutes each, and one at 0.8 did not.
In the test, a host that refuses nothing without the change refuses for a quarter of a bound.
The simulation has a fixed seed and no clock, so that is the same in every run. It shows at 2,900, 3,000 and 3,100 bytes a second, for 1.1 to 1.8 s, and any one of those is enough.
At 2,800 the host refuses without the change too, and from 3,200 not at all.

**Found by** the author of [changes of relays](../changing-relays.md#what-was-tried), in that run.

**Cause.** A change costs the links time, and a full mesh has none to give. That entry names three costs: a new importer lacks the other region's bases, the links pause for 2 seconds, and each listed relay has a floor.
The simulated links have neither the pause nor the floors, so removing those two would not be enough. Nobody has measured how much each cost adds.

**What might fix it.** An old relay could hand its bases and its backlog to the new one, or go on feeding other regions until their backlog is short.
Either changes the stages on which [never going backward](../../internal/model/placement/change.go) rests.

**Until then.** Change a few relays at a time, and change the shards when training is light.
