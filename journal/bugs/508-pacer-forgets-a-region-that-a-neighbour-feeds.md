# A paced load makes a region refuse that only a neighbour feeds

**Fixed.**

**Found by** a model that tested meshes.

**How it showed.** A region had lost its link from the origin, and served on through a neighbour. One bulk publish took it to 110 s under a bound of 60, and over 100 lookups were refused.

**Cause.** A relay reports only over its own link to the origin. The pacer went by that link's budget, and after a bound took the region to be out of service.

**Fix.** Each sender reports how old the frontier is that it has sent. While a partition has no relay that is heard, and neighbours feed its region,
the [pacer](../../internal/node/status/loads.go) goes by their ages and by the narrowest of their links. The finder's two runs then reached 15 and 16 s, and refused nothing.

**Cost.** Loads and rollbacks go at that link's pace. A report has two or three more bytes for each link. A neighbour that is not heard either was [bug 523](523-pacer-forgets-a-region-behind-a-silent-neighbour.md).

**Test.** `TestASilentRegionThatANeighbourFeedsPacesALoadByThatLink`.
