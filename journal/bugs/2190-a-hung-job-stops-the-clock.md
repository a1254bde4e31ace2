# 2190: A job that hung and was restarted smaller stopped its table's clock

**Fixed, unless a plain publisher trains the table too.** It came with [the state "left behind"](../who-a-ttl-waits-for.md). No row is lost.

**Found by** a model that [tested that rule](../tries-against-who-a-ttl-waits-for.md) on real processes.

**How it showed.** One of three workers was killed, and the other two hung for 55 s, as in a collective that waits for it. They were killed too, and 5 s later two workers began, under the old names or under new ones.
The lost worker stayed missing, so no id expired until `freshet expire`. `102c2244` forgot it. So did the new code if the hang took 15 s, or the restart 20 s.

**Cause.** The rule asked for a peer's report and for a publish, each 45 s into the silence, in either order. A killed peer counts as running for 15 s, so the hung peer gave the report, and the next job gave the publish.

**Fix.** The peer must report after the publish. The roll call compares reports with the time of training that it had one call earlier. The current time would not do, since under steady training it can be later than every report.

**Cost.** A mirror is left behind up to one report, or 2 s, later.

**Left.** A plain publisher's rows still count as the hung peers' training. The leader of group 0 knows each writer's publishes only in the groups that it leads. To go by those would let a dead mirror's rows expire beside a peer whose ids lie elsewhere, which is worse than a clock that stops with a warning. That was argued, and not built.

**Tests.** `TestTheNextJobsTrainingDoesNotCountForPeersThatHung` failed without the fix, and `TestAPeerThatTrainsBetweenItsReportsLeavesADeadMirrorBehind` failed with the current time in its place. Both real cases then passed, in one run each.
`TestAJobThatHangsBesideAPlainPublisherMayRestartSmaller` is expected to fail.
