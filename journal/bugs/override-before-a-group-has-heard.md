# An override stopped a quiet group before a busy one had heard the node that returned

**How it showed.** As in [the earlier bug](override-splits-the-groups.md), a node came back on an overridden backup, beside newer folders that had taken publishes in one group. That group's leader could not call the node.
`freshet override` had a quiet group's leader stop leading. The group was still down after the cut had ended, and after another override, which asked the operator to choose. No answer was wrong.

**Found by** a tester of the earlier fix, on real processes.

**Cause.** A leader that had not heard the node said nothing of its history, and that counted as having no objection.

**Fix.** No group is given up while some node is waiting in another group, whose plans do not say which way it would go ([`client/override.go`](../../client/override.go)).

**Test.** `TestAnOverrideTakesNoGroupBackWhileAnotherCannotTell`. The case was run again, and so was one in which every group should go back.

**Cost.** Such an override waits for the slowest group to load, and fails during such a cut. `--group` asks only the groups that it names, as before.

## The other way round

**How it showed.** The busy group's leader had heard the node, and a quiet group's had not, since the node stalled or was cut off from it. The busy group went on from its own log.
Once the node was heard, nothing objected any more, and the quiet groups went back to the backup. The command succeeded, and did not ask the operator to choose. Every row came back.

**Found by** a tester of the fix above, on real processes.

**Fix.** A group does not go on from its own log either while another cannot tell. A node that takes connections but does not answer counts as one that is waiting.
That alone was not enough if the command was cut off from the node too, and took it for gone. So a leader that hears such a node acts only once the command has reached it ([`group/override.go`](../../internal/publishing/group/override.go)).

**Tests.** `TestAnOverrideLetsNoGroupGoOnWhileAnotherCannotTell`, `TestALeaderDoesNotGoOnWithoutAnOverriddenNodeThatTheCommandHasNotReached`.
The stall and the cut were both run again, and the command asked the operator to choose. With no busy group, all went back.

**Cost.** Such an override also fails during such a cut, or until a silent node is stopped.

**Tried against it.** On real processes, a tester killed or paused the node that had followed the override, paused a node after a plain restore, left one leader on the previous release, and used that release's command.
None hung. While that node was away there was nothing to override, and the command said so. Once it was back, all groups went the same way, and every row was there.
