# On busy cores sound nodes are found sick in turn, and some sick ones never are

**Open.**

**Found by** a model that read the journal for known faults.

**How it showed.** `sick-origin` and `sick-relay` failed millions of rows on busy cores. The nodes that are never found were only read.

**Cause.** The judges go by what a connection carries, which busy cores and a full way back lower too.

**What was tried, and what is left.** One missed verdict was made to repeat, on the judge alone. The false verdicts on busy cores were not, and the lab was not played again.

Counting a relay as sick when its sibling has a full way back too, and still keeps up, would pass the test. It was not built: a relay that has only lost its lease looks the same,
and false verdicts there were [the worse bug](262-narrow-way-back.md).

**Test.** `TestARelayWithASlowCardIsFoundSickThoughItsWayBackIsFull` is expected to fail.
