# The old process of a relay that had moved took a full link over its budget

**How it showed.** A tester ran the audit's `moving-relays --seed 3418020` at 7dcaa36a, a mesh with links of 400 kbit/s. From 70.9 s to 80.9 s one link carried 507,146 bytes, which is 101.4% of its budget. A replay of the seed gave 101.2%.
The relay's new process and its sibling sent 477,963 of them. The old process, which still ran and was no longer cut off, sent 29,183.
It dialled the other region's relays again and again. Each time it finished the handshake, and was refused because its name was connected from the recorded address.

**Cause.** Each of a site's senders has a [floor](../../internal/feeding/budget/share.go) of at least 4 KB a second or so, whatever its share, so that it can shake hands.
The old process kept its floor, but senders were [counted](../counting-the-senders.md) by name, so the others left room for only one of the two.

**Fix.** A node at which a relay gives way to another process of its name [counts one more sender](../../internal/feeding/share/senders.go) in that site, until 30 s after the last such call.
It tells its peers the count as it always has. So the old process is treated like a removed relay that still runs.

**Tests.** `TestRelaysLeaveRoomInTheBudgetForTheOldProcessOfOneThatHasMoved`, `TestARelayLeavesRoomForANamesakeThatItsPeerTurnsAway`. With the fix the same run of the audit held, with 97.9% in its fullest window.

**Cost.** While the old process calls, and for 30 s more, a region of two relays has about 4% less of each link out of it, and about 12% less at 400 kbit/s, by calculation. No format has changed.

**Limits.** As for any unlisted sender, some one node must hear from both processes. The calls that the old one makes before the others have been told, within a second, come out of the slack.
An old process that is refused earlier in its greeting is not counted. [That is open](old-process-refused-in-its-greeting.md).

**Tried against it.** A tester ran `moving-relays` with two regions and one shard: seeds 5100001 and 5100003 in a mesh, at 400 and 100 kbit/s, and 5100002 and 5100004 on direct links, at 400 and 150 kbit/s, the thinner two under less load.
All held, as did 5100005 in a mesh at 250 kbit/s, with at most 96.7% in a window. Four kills and restarts of a relay at its own address left the region's share whole.
By reading, a stolen relay can now double the count of its own site, and so have its sibling believe in six times the listed senders, where it was three. It cannot raise another site's count in this way.

**Not chosen.** To tell the old process to call less often would only make the excess rarer, and one of an earlier release would not listen.
