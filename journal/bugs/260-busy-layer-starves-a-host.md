# A busy layer keeps a host's rows past the bound

**Open.**

**Found by** a model that tested feeds.

**How it showed.** With a layer of 200 kB four times a second, the host got 55 to 115 s stale while its relays were at 1 s.

**Cause.** On a connection with no budget, layers get half of the bytes. The rows then fall off the block log, and go raw.

**What was tried, and what is left.** Nothing was built. Waiting blocks should go first, and a layer that was lately sent should get only what its deadline needs.

**Test.** `TestALayerThatIsPublishedAtEveryStepLeavesAHostItsRows` is expected to fail.
