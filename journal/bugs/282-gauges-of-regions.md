# Changing the regions broke the metrics of the origin

**Fixed.**

**Found by** a model that tested guards, status and deployment.

**How it showed.** After a region was removed every scrape panicked. An added region never alerted.

**Cause.** A gauge was made for each region at the start, and kept an index into a list that changes.

**Fix.** One collector goes through the present regions at each scrape.

**Tests.** `TestRelaysHeardFollowsTheRegionsOfTheMoment`.
