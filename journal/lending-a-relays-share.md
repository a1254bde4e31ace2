# Lending a relay's share

**Problem.** Each relay had a fixed half of the links out of its region. With one cut off, its sibling did all the work on half the
budget. In a mesh with no slack the other regions then refused, from ten minutes after the cut until the run ended.

**Options.**

| | why not |
|---|---|
| the sibling takes over after a timeout | it cannot tell dead from cut off, and both would send |
| routes move the load elsewhere | the other links are full too, and half of this one still goes unused |
| a majority of origin nodes vouch | the list of nodes may change, and two majorities then need not meet |
| a partition's leader lends its share down the route | a region cut from the origin could pass nothing on |
| **group 0's leader and the sibling vote** | |

Only the last was built; [`loan`](../internal/feeding/loan/loan.go) has the argument. An owner needs either vote, so an election costs it
nothing. Votes ride on pings, at first only where regions had links to each other, and [now everywhere](bugs/76-the-way-back.md). The simulation checks at every step that a region's
relays, paused ones too, may spend at most its budget. With voters bound for three quarters of a term it fails within 24 seeds.

A relay keeps a tenth of its share without any vote. One that has lost both voters must still acknowledge what it imports.

**Measured** with `lost-relay`: one relay is cut off for 30 minutes. One run each. At a scale of 0.25 a region's four links add up to the one of `direct`.

| budget scale | fixed shares | with loans |
|---|---|---|
| 0.3 | 12 of 16 hosts refuse after 12 minutes | none refuses; the worst minute's mean rises by 12 s |
| 0.25 | all 16 refuse | none refuses during the cut, but **10 do once the relay is back** |

The last was a miss, and `uneven-mesh` failed in the same way. We eased both once (56a8762), and put them back.
[A change of sender](a-change-of-sender.md) has the causes, and how they were removed.

**A bug on the way.** A relay that had been cut off, but not restarted, took its partitions back at once, with a copy 30 minutes old.
The senders believed it, dropped their bases, and sent again what the sibling had. It now draws level with its sibling first, on direct links too.
