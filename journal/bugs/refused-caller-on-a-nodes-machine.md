# A refused caller on a node's machine put a link over its budget

**How it showed.** A client on the machine of a listed origin node or relay tried a node of another site some hundreds of times a second. The refusals took 4.5 times a budget of 400 kbit/s.

**Found by.** A tester of [the fix for other callers](callers-in-no-budget.md).

**Cause.** That fix drops an address's SYNs. The kernel could not tell a feed's SYN from a client's, so a listed node's address was spared.

**Fix.** Feeds are dialled from source ports of 61000 and up, which Linux gives to no socket unasked. A node's address is now blocked like any other, but [the filter](../../internal/network/port/syn_linux.go) passes its SYNs from those ports.

At first a firewall that passed only ordinary ports then kept every feed out, as a tester showed. So a call that gets no answer, or is refused, now has the next try the other kind of port.

**Tests.** `TestACallThatIsRefusedHasTheNextTryTheOtherKindOfPort`, `TestACallThatGetsNoAnswerHasTheNextTryTheOtherKindOfPort`, `TestRefusalsOfACallerOnANodesMachineStayWithinTheBudget`, `TestAFeedIsDialledFromAPortThatABlockedAddressMayUse` and `TestANodeThatChargesItsRefusalsStopsAnsweringTooUnlessTheAddressIsANodes`.

**Cost.** While a client on its machine keeps trying, a node of an earlier release, or one behind a NAT that changes ports, may open no new feed: a tester saw none in 140 s. Open feeds go on.
A feed may hold a port of 61000 or more on which another program wants to listen. Where `ip_local_port_range` has been widened to take in those ports, that share of a client's tries is still answered, by a reset.
