# Layers that were under way stopped every partition that grew

**Fixed.** Found by a model that tested [the fix of 1281](1281-layers-pass-the-memory-limit.md). Before that fix, such a node passed its limit.

**How it showed.** Two relays had room for their 13 layers of 8 MB, and for 48 MB more. The layers kept changing on a full link, and an embedding table got 200 new ids a second.
Both relays said that they had no memory for more rows, refused at the bound, and did not come back. A layer's first version stopped its partition in the same way.

**Cause.** Small layers may dip into half of the margin, which was meant for a node whose rows are at their limit. But busy layers take all that they may, so they kept the node inside its margin for good. Rows took that for a full node.

**Fix.** What is under way counts against the size of a layer that may dip, and as much is lent to rows, up to half of the margin. Rows have that room once the layers have arrived. Together they go no deeper than layers did alone.

A first guess was to let only a new layer pass while memory is short. That would have left new ids as they were.

**What stays.** Garbage still makes such a node say for a moment that memory is short, about three times a minute.
In one run on badly overloaded cores that lasted 16 s, and a relay then refused for 6 s and came back. Nothing collects garbage while rows are stopped and no claim waits, which may be why.

**Test.** `TestLayersThatAreUnderWayDoNotStopRows` saw rows stopped with 150 MB free between transfers. In another run on the real programs, the oldest frontier was 15 s old.
