# A refused caller on a node's machine can put a link over its budget

**Open.** A client on the machine of a listed origin node or relay tries a node of another site some hundreds of times a second. The refusals took 4.5 times a budget of 400 kbit/s.

**Found by.** A tester of [the fix for other callers](bug-callers-in-no-budget.md).

**Cause.** That fix drops an address's SYNs. The kernel cannot tell a feed's SYN from a client's, so a listed node's address is spared. The refusals are charged to the link, which slows the feeds, but not them.

**Why it is not fixed.** To block that address would keep its feeds from connecting for as long as the client tries, and so take a region past the bound.
Feeds could dial from a range of source ports that the filter passes. That needs a change at both ends, and has not been built.

**Test.** `TestRefusalsOfACallerOnANodesMachineStayWithinTheBudget` is expected to fail.
