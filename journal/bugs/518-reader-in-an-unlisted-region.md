# A running reader falls back to a first release while its region is unlisted

**Fixed.** Found by a model that checked a record of requests, in one run. A region was out of the configuration for 15 s, and its reader went from `ads-v2` to `ads`.

- **Cause.** The region's nodes described a newer catalog in which nothing was live there. A reader takes that for the model's first release, and hosts that had already answered from that one went on doing so.
- **Fix.** Nodes of a region with no chosen release give their description the lowest revision. Running readers, in Go and Python, keep what they last heard, and new ones wait as before.
- **Test.** `TestARegionWithNoChosenReleaseMovesNoRunningReader`. The cause is by reading: a short script on real processes did not show the bug, and the run that did was not repeated.
- **Cost.** While one model has no chosen release in a region, readers there follow no other model's switch either. Status warns of that region.

That cost was a bug, and [its fix](532-unchosen-model-holds-the-others.md) has replaced this fix and its test.
