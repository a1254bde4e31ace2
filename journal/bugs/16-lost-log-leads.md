# A member that an override had gone on without could lead with its lost log

**How it showed.** Two members went on without the third, and elected a leader in a term whose number the third had used too. It returned, was handed the group, and the origin lacked 600 of 600 rows acknowledged since.

**Cause.** Raft matches logs by index and term number, and the absent member kept its id and its vote.

**Fix.** An override takes the absent ids out of the roster, in a new era. And two logs in which one number stands for two terms are known to differ, by the terms' random ids, and exchange no Raft message. See [bug 15](15-acknowledged-on-one-disk.md).

**Tests.** `TestTheAbsentMemberOfAnOverrideNeverLeadsWithItsLostLog`, `TestRestoresAndOverrides`.

**Cost.** The absent member takes a snapshot when it returns, even if the override lost nothing.

**Found by** the review that made the list of known bugs.
