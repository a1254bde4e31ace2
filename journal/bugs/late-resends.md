# A paused sender's kernel resends after its share has moved

It broke promise 3.

**How it showed.** A full link of 16 Mbit/s has a round trip of 300 to 600 ms. An origin node's packets are lost for about 3 s, and in the first of those it is paused, so its groups move.
The link returns with a round trip of 50 ms. The paused node's kernel then resends 0.6 to 1.3 MB, while its successor already spends the whole share.
In seven of nine runs the fullest window was 101.0 to 104.3% of the budget, and in the others 99.9%. With the pause and no loss, three runs reached at most 98.4%.
With the round trip left long, 15 runs reached at most 99.8%: the successor's reserve for its own bytes in flight then nearly covers the resends.

**Found by** the audit's `late-resends`, on seeds 1175164 to 1175170.

**Cause.** A node reserved one resend of what it had in flight, but in its own account, and that reserve went with its lease. A successor waited only for a node that ran ahead of its pace.
Nothing but TCP bounded the bytes in flight, which were up to three round trips of the node's rate. The kernel may resend them for 5 s or more, and a successor spent after about 2.5 s.

**Fix.** Two rules, in `budget/late.go`, and no new message.

- A node has at most half a second of its rate in flight, on each link and under an `egress` budget. One connection may have four fifths of what the others leave.
  Each may also have its part of a second of the node's floor, which passes to nobody. So a connection whose packets are lost silences no other.
- Whoever gains a rate forgoes half a second of it twice: at once, and again just before 10 s have passed, there as a second at half the rate.
  Every window that holds any of the gainer's bytes, and starts before the second gap, holds one of the gaps whole.

Every rise of an account's rate is a gain, so the rules do not care why a share moved: a pause, a lease that a running node lost, a handover, a loan or a sublease.
A killed node's sockets are reset, and send nothing. A relay's share has only two possible spenders, but a group can pass through three nodes in a few seconds.
So a leader counts the group's terms in the last 10 s, and if there may have been two leaders before it, both gaps are twice as long. A node that has just started assumes so, unless the group is new.
If there was none, as in a new cluster or when a lease lapses and returns in one term, there are no gaps.

**What it assumes.** That the bytes in flight are resent once, as a running node's reserve does, and within 8 s of the gain. The kernel gives up after 5 s with no acknowledgement, and the far end after 4 s of silence.
A paused node whose connection loses most of its packets, and yet stays alive, could go beyond either. No run has shown that.

**Tests.** `TestASuccessorLeavesRoomForWhatAPausedNodesKernelResends`, `TestLateBytesFitWheneverTheyCome`, `TestAThirdHolderLeavesRoomForBothBeforeIt`,
`TestConnectionsThatLoseEverythingSilenceNoOther`, `TestALeaseThatKeepsLapsingStillCarriesRows` and `TestALeaderCountsThoseWhoLatelyLedBeforeIt`. Taking out either gap, the bound or the count fails at least one.
The audit's seeds 1175164 to 1175170 all held, two at a time on four cores, with fullest windows of 96.8 to 98.1%. Without the fix, the first two reached 101.2 and 102.2% on those cores.
Run four at a time beside other tests, all seven kept the budget too, but the nodes were starved of CPU, and two runs failed `converge` or `hang`.
Without the fix, two of four runs that shared four cores failed the same `hang`. Both failures are of clients' calls to the origin, which no budget holds back.
A tester's runs held with 30 to 60% loss once the link had returned (two runs, at most 98.3%), and with the fault at a relay (one run). Two more held where the `egress` budget was the limit: at 97.3% with one region, and 98.3% with two.
The bound [turned a miscount into a throttle](own-drops-stay-in-flight.md), which is fixed.

**Cost.** After a failover, a handover, a relay's start, a loan or a sublease, the share is spent half a second later, and one second of it is lost in all. With two former leaders those are one second and two.
A connection cannot fill a share over a round trip of more than 400 ms. In `TestWire`, use at 300 ms was 0.959 (0.957 before), at 80 ms 0.980 (0.982), and at 80 ms with 10% loss 0.940 (0.958). Those are single runs on a busy machine.

**Rejected,** by argument and not by trial.

- *A shorter `TCP_USER_TIMEOUT`.* It would have to be under a second, and would then end sound connections at any short loss.
- *`SO_MAX_PACING_RATE`.* It spreads the resends, but they still fall in a window that the successor fills.
- *Waiting until the kernel has given up.* That adds 6 s to every failover.
- *Having the giver confirm that it has drained.* It would save a second at a handover, for a new message in both protocols.
