# A paused sender's kernel resends after its share has moved

**Open.** It breaks promise 3.

**How it shows.** A full link of 16 Mbit/s has a round trip of 300 to 600 ms. An origin node's packets are lost for about 3 s, and in the first of those it is paused, so its groups move.
The link returns with a round trip of 50 ms. The paused node's kernel then resends 0.6 to 1.3 MB, while its successor already spends the whole share.
In seven of nine runs the fullest window was 101.0 to 104.3% of the budget, and in the others 99.9%. With the pause and no loss, three runs reached at most 98.4%.
With the round trip left long, 15 runs reached at most 99.8%: the successor's reserve for its own bytes in flight then nearly covers the resends.

**Found by** the audit's `late-resends`, on seeds 1175164 to 1175170.

**Cause.** A node reserves one resend of what it has in flight, but in its own account, and that reserve goes with its lease. A successor waits only for a node that ran ahead of its pace.
Nothing but TCP bounds the bytes in flight, which were up to three round trips of the node's rate. The kernel may resend them for 5 s or more, and a successor spends after about 2.5 s.

**Test.** `TestASuccessorLeavesRoomForWhatAPausedNodesKernelResends` is expected to fail.

**What is left to try.** Bound a node's bytes in flight to some time at its rate, and have whoever gains a share leave room for that much until the kernel must have given up. No fix has been tried.
The room must stay free in every window that could hold the resend, which is for about 16 s after the gain. It need not be there at once, since nobody spends between the pause and the gain.
A start and a sublease are gains too. So by arithmetic a bound of one second would leave a tenth of the link unused after each, which the tests of a full link do not allow. A gain that its giver has confirmed, with nothing in flight, would need no room.

**Not tested.** The same may happen when a running node loses its lease, with a relay's loan or sublease, and under an `egress` budget.
