# An override stopped a quiet group before a busy one had heard the node that returned

**How it showed.** As in [the earlier bug](bug-override-splits-the-groups.md), a node came back on an overridden backup, beside newer folders that had taken publishes in one group. That group's leader could not call the node.
`freshet override` had a quiet group's leader stop leading. The group was still down after the cut had ended, and after another override, which asked the operator to choose. No answer was wrong.

**Found by** a tester of the earlier fix, on real processes.

**Cause.** A leader that had not heard the node said nothing of its history, and that counted as having no objection.

**Fix.** No group is given up while some node is waiting in another group, whose plans do not say which way it would go ([`client/override.go`](../client/override.go)).

**Test.** `TestAnOverrideTakesNoGroupBackWhileAnotherCannotTell`. The case was run again, and so was one in which every group should go back.

**Cost.** Such an override waits for the slowest group to load, and fails during such a cut. `--group` asks only the groups that it names, as before.
