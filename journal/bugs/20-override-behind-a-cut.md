# An override behind a cut destroyed what the healthy majority acknowledged

**How it showed.** The operator reached one origin node, and overrode it. When the cut healed, the other two gave up all that they had acknowledged meanwhile.

**Cause.** Any higher era prevailed, though the lone node had acknowledged nothing.

**Fix.** A member that has had a leader in the last 3 s takes no roster from a node that has not. Its leader answers a lone voter's era with a later one, in which that node's seat is empty, and the lone node rejoins.
A lone voter also does not tell trainers that it leads: in the audit, those that heard both sides followed its higher term, and waited until the cut ended.
If the two happen to have no leader when the cut heals they still give way, but they set their rows aside, and [those come back](21-returning-disk.md).

**Tests.** `TestAnOverrideBehindACutKeepsWhatTheMajorityAcknowledges`, `TestAWorkingGroupOverrulesAMemberThatWentOnAloneBehindACut`, `TestRestoresAndOverrides`.

**Cost.** The lone node takes a snapshot.

**Found by** the review that made the list of known bugs.
