# A relay with little CPU to spare falls behind, and stays there

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** At 870,000 rows a second in the lab's `ten-million.yaml`, 11 of 119 hosts dropped out.

**Cause.** Unknown. A receiver that falls off the block log is sent raw rows, which cost more than keeping up did.

**What was tried, and what is left.** It was not played again. [A busy layer](260-busy-layer-starves-a-host.md) pushes a host off that log too, but that the two share a cause is a guess.

**Test.** It has no expected failure of its own.
