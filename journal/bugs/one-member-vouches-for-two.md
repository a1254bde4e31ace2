# One member could vouch for two that were restored from a backup

**How it showed.** Publishes were acknowledged on a backup, in three ways.

1. A member was cut off and kept running. The other two went on, and were then restored. It told them that the group was [checked](restored-origin-waited-by-the-clock.md).
2. A member was down, and started again beside two copied folders. Its own was stale but no copy, so it passed the lighter check, and the other two took its word.
3. A relay that had died 10 s before the backup [bore the log out](each-region-lacks-a-relay.md), even while one of its hosts said that it was ahead.

**Found by.** The author of [an earlier fix](empty-node-vouches-for-a-backup.md), and a tester of the seals.

**Cause.** A publish is on two disks, so one member's knowledge says nothing of the other two. And a seal counted if it was of the last 64 seconds of publishing.

**Fix.** A member stops being checked when a voter that has restarted asks it, unless the third is up and checked. That question comes before the voter joins any quorum.
The member then takes the word of one that has been checked since. Or it checks for itself after 10 s, since the claims that it had may be old.
Members tell each other whether their folders are copies, and the lighter check needs two that are not. A seal must be of the last 4 seconds of publishing, and no claim may be ahead of the log.

**Tests.** `TestAMemberThatWasCutOffDoesNotVouchForTheOtherTwo`, `TestAGroupStaysCheckedThroughRestartsOfOneMemberAtATime`, `TestAStaleMemberDoesNotCheckTwoCopiesForTheGroup`,
`TestOneCopyAmongTheVotersLeavesEnoughOriginalsAndTwoDoNot`, `TestARelayThatMissedTheLogsLastTenSecondsDoesNotBearItOut`, `TestARelayWhoseHostIsAheadDoesNotBearTheLogOut`.

**Cost.** A restart of two members now waits for the regions as one of three does. So does a loss of power on a link so thin that seals rest for over 4 s, if no region is whole.
Answers have a new field. A member that still runs an earlier release counts as on an original, and vouches as before.

**Left.** A member counts as up for 3 s after the last question that it answered, [however late that is read](old-answer-after-a-pause.md). The rest, on disks that were rolled back, is [an open bug](only-witness-out-of-reach.md).
