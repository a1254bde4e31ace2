# 1996: A mirror that closes just before an election stops its table's clock

**Fixed.** It came with the roster of [bug 1250](1250-expired-rows-and-restarts.md), whose author foresaw it. No row is lost.

**Found by** a model that [tested that fix](../tries-against-the-roster-of-mirrors.md) on real processes.

**How it showed.** Five mirrors closed around the moment at which an origin node was stopped, in each of six rounds. Two of the 30 were then missing, one after SIGKILL and one after SIGTERM. Each had been told to close 150 ms before the stop. Status warns, and `freshet expire` ends it.

**Cause.** The last report is sent once, to one node, which answers at once and logs it at its next roll call, up to 250 ms later.

**Fix.** A node answers a last report with `UNAVAILABLE` for as long as its log has that mirror on a roster. The mirror repeats it every 50 ms, to whichever node then leads, for up to 10 s. The node keeps nothing more for this.
Sending it to every node is simpler, but a follower would keep that word after the same publisher had attached again, and would forget it as the next leader.

**Cost.** Closing a mirror of a table with a `ttl` takes up to 0.3 s longer. A close that finds no leader for 10 s is still lost, and the mirror then counts as dead.

**Tests.** `TestAMirrorWhoseCloseWasAnsweredIsNotMissedAfterARestart` kills every origin node right after the answer. `test_a_last_report_is_repeated_until_a_leader_accepts_it` loses the first two reports. Without the fix the second failed. The first takes 7 s, and in two runs was still waiting when it was stopped, after 50 and 230 s.
They replace the expected failure `TestAMirrorThatClosedJustBeforeAnElectionIsNotMissing`, which only modelled a report that was lost.
