# 1996: A mirror that closes just before an election stops its table's clock

**Open.** It came with the roster of [bug 1250](1250-expired-rows-and-restarts.md), whose author foresaw it. No row is lost.

**Found by** a model that [tested that fix](../tries-against-the-roster-of-mirrors.md) on real processes.

**How it shows.** Five mirrors closed around the moment at which an origin node was stopped, in each of six rounds. Two of the 30 were then missing, one after SIGKILL and one after SIGTERM. Each had been told to close 150 ms before the stop. Status warns, and `freshet expire` ends it.

**Cause.** The last report is sent once, to one node, which answers at once and logs it at its next roll call, up to 250 ms later.

**No fix was tried.** The node should answer only once the log has the close, and the mirror should repeat it until then. Sending it to every node is simpler, but a follower would keep that word after the same publisher had attached again, and would forget it as the next leader.

**Test.** `TestAMirrorThatClosedJustBeforeAnElectionIsNotMissing`, which is expected to fail. It only models the loss, so a fix must replace it with a test of the whole path.
