# 1310: A publish took 11 s in a rolling restart

**Open, and its cause is not known.** The audit's `python-rolling` first showed it at `4783cbfe`, with seed 48611. That record is gone. The audit's report does not name the writer, so it need not have been Python's.

**What was tried.** That seed holds at `4783cbfe`, at `c18d1f92` and at `233993bd`. A copy of the scenario that restarts origin nodes 120 times had no publish over 5.3 s at `4783cbfe`, and those came while 200 other threads had its three cores. Nor did 87 restarts under four Python publishers show one over 2 s.

**Guesses.** A lane sends a part again after 10 s without an answer, which would fit. We read the Python lane and the node's stream for a lost answer or wake-up, and found none.

The restarts did show [a cold start in a rolling restart](1890-cold-start-in-a-rolling-restart.md), which is fixed. A cold start waits for every relay, and the scenario stops a relay next, for 8 s and a start of 2. That seemed to be the 11 s. But a relay that is draining still dials the origin and answers it, so we could not make a cold start last that long.

**It showed again** at `ce1d27e0`, with seed 40177, on crowded cores. Five of the Python publisher's calls were still waiting when the audit closed it, the oldest after 10.9 s.
That one was sent 3.5 s after the last origin node was ready, and 2.5 s after a group had gone back to it. No cold start was logged, and two nodes were giving way. That fits the guess about the lane's 10 s, and does not prove it.
