# A site's senders are counted by their peers

**The problem.** Each relay took one part in N of its region's budgets, and read N from its own file. While a relay was being added, one with the old file
still took a half, beside two that took a third. That broke promise 3: 1.13 was seen. We had documented a safe order of restarts, which is no promise.

| option | why not, or why |
|---|---|
| Peers compare a digest of their lists, and refuse | During a rolling restart, every relay would lose half of its peers. Two old nodes and two new ones still each spend a whole budget. |
| A relay takes half for each sibling that it cannot hear | Safe through any cut when adding, but not when replacing. Two dead relays of twelve would leave the others nothing. |
| The lists go in the Raft log | The one true arbiter. But a relay that cannot reach the origin could not even acknowledge a neighbour's rows. |
| A newcomer that is not listed everywhere spends only its floor | That floor is itself over the budget, and the newcomer's partitions stall until the last restart. |
| **Each node tells each peer how many senders it knows of in that peer's site, listed or connected. All go by the highest count.** | Chosen. No order is wrong, nothing is refused, and the origin's floors are covered too. |

Only the last was built (1b030ad). A node says nothing to an unlisted peer for a second, so that the others hear first.

It was tried in the lab, with three relays in Europe of which some had a file that listed two. Europe was Asia's only source, on a full link, and the third relay
started half way. The lab was patched for that, since it writes one file. The figure is the fullest window on the kernel's counters, one run each.

| who has the old file | before | after |
|---|---|---|
| one of the two old relays | **1.088** | 0.989 |
| both old relays | **1.059** | 0.990 |
| every node but the new relay | 0.990 | 0.989 |

The last row held before by accident: no node that backs loans knew the newcomer. Our first two attempts showed no breach at all, because the link was not full.

**What is left.** Two relays with different files and no peer in common cannot know of each other. Every relay dials every origin node, so that takes
several cuts in the middle of a change. And the lists still decide which relay imports what: two that disagree both try, and the region is staler until they agree.
A region or link that only some files have needs nothing, since each link has its own budget.
