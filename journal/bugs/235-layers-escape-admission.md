# Lookups that named a layer escaped a host's limit on memory

**Fixed.** Found by two models, which tested clients and guards: a burst took a host to 2.5 GB, against 0.2 without the layer.

**Cause.** Their rows were read into memory of their own before admission was asked.

**Fix.** That of [232](232-repeated-layer.md).

**Cost.** Nothing more.

**Test.** `TestARefusedLookupWithALayerTakesNoMemoryForItsRows`.
