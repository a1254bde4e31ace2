# A Go publisher that was denied spun, and told nobody

**How it showed.** If every origin node denied a running publisher, its batches waited until their contexts ended, with an error that did not say why.

**Cause.** `lane.run` expected a refusal to have gone to the oldest batch on its stream. This one comes before there is a stream, so it tried again at once.

**Fix.** A denial fails all the batches that the lane holds.

**Test.** `TestAPublishThatIsDeniedBeforeItFindsALeaderFails`.

**Cost.** None was seen.

**Found by** the review that made the list of known bugs, as a lead without a test.
