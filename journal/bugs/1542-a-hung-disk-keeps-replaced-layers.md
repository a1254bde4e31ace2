# A disk that hangs keeps replaced layers in a relay's memory

**Open.** Found by a model that tested the fixes of [1212](1212-log-stops-beside-a-large-tower.md) and [1281](1281-layers-pass-the-memory-limit.md). Before those, such a node passed its limit.

**How it showed.** A relay had room for five layers of 20 MB, and for 45 MB more. Its disk was frozen just as they arrived. It took no more layers, and refused at the bound until the disk was thawed. With no limit it went on serving, and took up to 405 MB.

**Cause.** A log and a checkpoint write a layer from the store's own bytes. A write that hangs holds that version, so each partition can keep an old copy of its layers.

**Not fixed, for lack of time.** No fix was tried. The writer would have to copy a layer in pieces, through a reference that a node which is short of memory can take away. The log would then end in a torn batch, which a start already passes over.

**Test.** `TestADiskThatHangsKeepsNoReplacedLayerInMemory` is expected to fail.
