# The loss of one whole group strands the other groups' newest rows

**Open.** Of four or more origin nodes, the three of one group lose their disks, and there is no backup. The only way on is a new cluster. The other groups' rows that no region has been sent are on intact disks, and no tool reads them out.
`export` waits for the lost group, and `override` finds no member to go on from, and says nothing of it.

**Found by.** A tester of the operator's tools.

**Cause.** A group is founded only with its cluster, and `salvage` reads only the format of a relay's folder.

**What was done.** `salvage` of an origin node's folder used to exit 0 with no rows. It now refuses, and the steps say to keep those folders.
An override could found the lost group anew, after which the regions would set its rows aside as after a restore. That has not been tried.

**Test.** `TestTheOtherGroupsRowsOutliveTheLossOfOneGroup`, which is expected to fail.
