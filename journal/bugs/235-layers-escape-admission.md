# Lookups that named a layer escaped a host's limit on memory

**Fixed.** Found by two models, which tested clients and guards: a burst took a host to 2.5 GB, against 0.2 without the layer.

**Cause.** Their rows were read into memory of their own before admission was asked.

**Fix.** That of [232](232-repeated-layer.md).

On 32 cores a host still grew by up to 2.8 GB, since idle, evicted and dead buffers were not counted. [They now are](../overload-ends-with-its-cause.md#memory).

**Cost.** Nothing more.

**Test.** `TestARefusedLookupWithALayerTakesNoMemoryForItsRows`, and `TestBuffersOfEvictedClientsCountUntilTheyAreCollected`.
