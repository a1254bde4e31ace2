# A disk that hangs keeps replaced layers in a relay's memory

Found by a model that tested the fixes of [1212](1212-log-stops-beside-a-large-tower.md) and [1281](1281-layers-pass-the-memory-limit.md). Before those, such a node passed its limit.

**How it showed.** A relay had room for five layers of 20 MB, and for 45 MB more. Its disk was frozen just as they arrived. It took no more layers, and refused at the bound until the disk was thawed. With no limit it went on serving, and took up to 405 MB.

**Cause.** A log and a checkpoint write a layer from the store's own bytes. A write that hangs holds that version, so each partition can keep an old copy of its layers.

**Fix.** Both write a layer through package `pinned`, which copies 32 KiB at a time. Once a layer has waited a second for room that no transfer will free, the node takes back the versions whose writes have lasted another second.
The writer keeps a weak pointer, so a layer that is still current is written all the same. Otherwise the write fails. The log then ends in a torn batch, which a start passes over, and the next checkpoint begins another.

A weak pointer from the start would need no such signal. But any collection would then end the checkpoint of a busy layer, on a node with memory to spare.

**What it costs.** One more copy of each layer that is written. A relay with just one spare copy, and a disk that takes seconds for a layer, can now lose a checkpoint where it used to delay a layer.

**Test.** `TestADiskThatHangsKeepsNoReplacedLayerInMemory` was an expected failure. It now takes the layers back as a node does, and also checks that the torn log opens. `TestACheckpointThatHangsKeepsNoReplacedLayerInMemory` has the other writer. Both were seen to fail when nothing is taken back.

On the real programs, a relay with five layers of 20 MB had a made-up limit of 215 MB, and its disk was frozen in the middle of a write. Before the fix it refused for 20 of the next 30 s. After it, it never did, and it opened its folder after a kill. That is one run of each. At 255 MB neither refused.
