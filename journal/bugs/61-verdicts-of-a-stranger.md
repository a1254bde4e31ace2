# A relay that fed a region nothing moved all of a healthy relay's imports

**How it showed.** A relay of a linked region named a healthy relay in its report, and that relay lost every partition. Status showed nothing.

**Found by.** The review that made the list of known bugs.

**Cause.** `suspects` took the verdicts of every node of another site that was connected.

**Fix.** A node believes an origin node always, and another region's relay only while that has accepted one of its subscriptions, and for one patience after.
The node that a partition's route points at is still heard about that partition, since a sick relay may not get its sender's report at all.

**Tests.** `TestARelayThatFeedsNothingMovesNoImports`.

**Cost.** None. A relay that does feed a region can still move that region's jobs between siblings, as it must be able to.
