# An empty origin node passed `/readyz`

**Fixed.** Found by a model that tested the origin. A script gave nodes new disks in turn, and waited for `/readyz` each time. In 7 of 19 runs it lost all three members of a group.

**Cause.** Until an answer came, a node went by the seats that today's file would found it with. Where those left it out, it waited for nothing.

**Fix.** A node that knows of no seat in a group is unready until a member of that group, with a leader, has answered in this run. Any answer would not do: another empty node's says nothing. That also covers an old disk from before a move.

**Test.** `TestAnEmptyNodeIsNotReadyBeforeItHasHeardOfItsSeat`.

**Cost.** A node that starts while some group has no leader is unready, even if it has no seat there.
