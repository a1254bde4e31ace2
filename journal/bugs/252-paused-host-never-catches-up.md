# A host that is paused or restarted does not catch up, though its network has room

**Fixed in part.**

**Found by** a model that tested feeds.

**How it showed.** After a pause of 10 s the host was 170 s stale. With only one relay in reach it caught up.

**Cause.** Unless a partition had lately caught up, the host took from both relays. Each replaced the other's bases, so both sent every row raw.

**Fix.** A relay that brings rows counts as gaining. A host still turns to the other if the importer is silent, stuck, or sends nothing. Raw rows still cost more than blocks, so a network with little to spare catches up slowly.
The tester's script still failed afterwards, in one run on shared cores: 117 s after the pause the host was 62 s stale, and refused. That is not traced, and has no expected failure. The lead: a host that finds its importer stuck still takes from both relays.

**Test.** `TestAHostThatTakesLongToCatchUpKeepsToOneRelay`.

**Cost.** A relay that trickles rows is left only once it is found stuck.
