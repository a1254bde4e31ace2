# A removed region's relays took `egress` over its budget

**Fixed.** Found by a model that tested links and budgets.

**How it showed.** A region of eight relays was removed from the file, and its relays ran on. By the kernel's counters, the fullest 10 s then had 101.7% of an egress of 2 Mbit/s, under "All is well."

**Cause.** A relay calls from a feed's port, so the kernel answers it. The node then found no link to its site, reset it, and charged nothing. The relay called again within a second. A region that starts before the origin's file lists it did the same.
So did the refusal of a client that had a feed's port by chance, if its site had no link or it was in no site.

**Fix.** Every refusal is charged to the egress, and to the site's link if there is one. A caller from a site with no link is also kept waiting for 3 s before the reset.
That brings its cost below the 140 bytes a second for which each node's floor is sized, so a node that leads no group can pay too.

| option | verdict |
|---|---|
| Only charge | Not built. At 470 bytes a call, 48 relays would cost four times the floor. |
| Have the kernel ignore the address for a while | Not built. The first hello is not authenticated, so a false one could shut a real relay out. |
| Count the callers, as for listed relays that are not connected | Not built. It needs a list of names that nobody has proved. |

**Cost.** A region that starts too early connects up to 3 s later. While a removed region runs, each pair of a relay and an origin node takes about 1 kbit/s of the egress.

**What stays.** A stranger that cannot hear the answer to its SYN never says who it is, so those answers are in no budget. Nor are those of a node that is paused or down, beyond what its floor covers.

**Tests.** Before the fix, `TestACallerFromASiteWithNoLinkIsKeptWaiting` saw the reset at once, and `TestCallersFromASiteWithNoLinkAreChargedToTheEgress` never saw the egress used.
`TestARemovedRegionsCallsStayWithinAFullEgress` simulates 48 such relays, and reached 102.8% when they were not charged.
On the real programs the fullest window now has 98.8%, as before the removal, and 11 kbit/s go to the removed region where 52 did.
