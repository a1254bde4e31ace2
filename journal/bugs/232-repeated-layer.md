# One lookup that repeated a layer's id stalled a shard

**Fixed.** Found by two models, which tested clients and guards: a 48 MB tower named 65,536 times kept both copies hashing for minutes, until they passed the bound.

**Cause.** Each layer was hashed under the partition's lock, and the answer's size was checked only afterwards.

**Fix.** A host adds up the layers' sizes without reading them, refuses or admits the answer, and only then reads, one layer under each lock. If a layer has grown meanwhile, it starts again. Lookups with and without layers now share one path.

Hashing after the lock is gone would not do: the store checks a row after the answer has hashed it, which is what leaves no gap for a flipped bit.

**Cost.** One more probe of the index for each layer.

**Test.** `TestALookupThatRepeatsALayerIsRefusedAtOnce`, and `TestALayerIsServedWholeWhileItChangesSize` for the new race.
