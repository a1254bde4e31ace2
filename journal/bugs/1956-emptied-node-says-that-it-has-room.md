# 1956: A full origin node that lost its disk let the rows outgrow its memory

**Fixed.** Found by a model that [tested](../tries-against-a-full-origin.md) the fix of [bug 1285](1285-origin-node-has-no-stop.md).

**How it showed.** One of three nodes had a limit of 300 MiB, and was full at 158 MiB of rows. A trainer went on offering new ids. The node was started on an empty folder, three times. The rows grew to 195, 212 and 269 MiB, and the kernel killed it. It was killed at its next start too.

**Cause.** A node says nothing of its room until it has all its rows. But that rule looked only at its members, and on an empty folder it has none yet. So it said that it had room, and its groups took new ids until it had fetched enough to be full again.

**Fix.** A group in which the node has no member also lacks rows, until the node knows that it has no seat there. After four such starts the rows had gone from 163 to 177 MiB, and the node's resident memory from 254 to 256 MiB. A new process has a little more room than an old one.

**Test.** `TestAFullMemberThatHasLostItsDiskCountsAsFullUntilItHasItsRows` was seen to fail.
