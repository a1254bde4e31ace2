# A backup that is started beside the live cluster joins it

**Open.** No fix has been tried.

**How it showed.** The origin's backup was started at other addresses, with relays of other names, while the cluster ran. The drill's host and one of its relays connected to the live relays, and served live rows.
The live status counted that host, and the live relays dialled the drill's, and changed their catalog about once a second.
Live readers got no value of the drill's, in three runs of about a minute. But in one of them the drill took publishes while its host was still counted by the live cluster, so a wrong answer is not ruled out.
Nothing crossed in two runs in which the drill's relays had the live ones' names.

**Found by** a tester of restores, on real processes.

**Cause.** A backup has the cluster's id, and its catalog has the relays' addresses. To the restored origin the new file is a change of relays, during which the old ones stay listed. That is right after a real loss, and nothing in the folders tells a drill from one.

**What might fix it.** A command that gives restored folders a new id. Until then, keep a drill where it cannot reach the live nodes.

**Test.** `TestARestoreDrillKeepsAwayFromTheLiveCluster` is expected to fail.
