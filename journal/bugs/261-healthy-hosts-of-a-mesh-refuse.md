# Healthy hosts of a mesh refuse

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** `lab uneven-mesh --size 32MB --shards 1` refused 5,478 rows on cores that were 56% busy.

**Cause.** Not traced. It may be [a change of sender](264-mesh-refuses-during-a-change-of-relays.md), since a new sender has no bases.

**What was tried, and what is left.** It was not played again.

**Test.** It has no expected failure of its own.
