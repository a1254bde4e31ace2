# An origin node that is frozen with its clock breaks the bound

**Open.** Found by a model that read the journal and the documents. A simulation shows the stale rows: `TestAnOriginNodeThatWasFrozenWithItsClockVouchesForNoOldRows` is expected to fail. No fix was attempted.

The node's boot clock dates every mark and expiry. The other members' clocks run on, and their questions already carry readings. A node that saw two of them jump could change its clock's id, and age its marks.
