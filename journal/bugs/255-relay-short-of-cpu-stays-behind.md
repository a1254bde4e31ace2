# A relay with little CPU to spare falls behind, and stays there

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** At 870,000 rows a second in the lab's `ten-million.yaml`, 11 of 119 hosts dropped out.

**Cause.** Unknown. A receiver that falls off the block log is sent raw rows, which cost more than keeping up did.

**What was tried, and what is left.** [Catching up](252-paused-host-never-catches-up.md) now costs a receiver less, but that the two share a cause is a guess.
After that fix, on one machine at up to 40,000 rows a second, a relay was paused for 10 s and then held to 1.35 times the CPU that it had needed. It caught up within 10 s.
At that rate much of its CPU is not for rows, so the run rules nothing out. The large run was not repeated.

**Test.** It has no expected failure, since it could not be made to repeat.
