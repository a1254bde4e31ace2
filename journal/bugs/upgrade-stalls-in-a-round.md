# An upgrade stalled at the second origin node

**How it showed.** In the guide's upgrade from a173961, with 768 partitions, the second node did not pass `/readyz` in 60 s, in 2 runs of 2. No call failed.

**Found by** a tester of [the fix that made `/readyz` wait for a comparison](rolling-restart-withholds-every-member.md).

**Cause.** A new leader began a round, which the old member [sat out](writers-not-compared.md), and then passed the lead to that member. Nobody carried the round on.
The restarted member took itself to be in a round, and so asked for none.

**Fix.** A member asks for a round until it has finished one. A leader that is in a round takes no notice.

**Test.** `TestAMemberInARoundThatItsLeaderSatOutAsksForAnother`.

**Cost.** A member that ends its first round over 2 s after its leader causes one more. Under a leader of the earlier release, a round goes at the slow pace of an audit.
