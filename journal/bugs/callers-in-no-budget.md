# A refused caller that kept trying put a link over its budget

**How it showed.** A job in the training site tried a plain host in Europe some hundreds of times a second. The host's refusals went over a budget of 400 kbit/s.

**Found by.** The author of the fix for [bug 68](68-uncounted-traffic.md), who listed it as a limit.

**Cause.** Origin nodes and relays charge their refusals to the link, but a plain host has no share to charge. Most of a refusal's bytes are the kernel's, which answers a SYN before the node hears of it.

**Fix.** A node tells an address why 20 times in a minute. Then it has the kernel drop that address's SYNs for a minute, with a filter on the listening socket. That filter has since come to [drop every such caller's](../no-answer-for-other-sites.md).
That also stops the caller's 2 KB of TLS. The same case now fills 13% of the budget in its first window, and next to nothing afterward.

At first only plain hosts did so. A tester then put a link at 3.8 times its budget with a relay's refusals, which a charge does not hold back.

**Tests.** `TestANodeThatChargesItsRefusalsStopsAnsweringTooUnlessTheAddressIsANodes`, `TestRefusalsOfACallerThatKeepsTryingStayWithinTheBudget`, and without root `TestOnlyACallerThatKeepsTryingIsBlockedAndOnlyForAWhile`.

**Cost.** Such a caller sees timeouts in place of the reason. If its address is shared with a host or an unlisted relay, as behind NAT, that node's new connections wait too.

**What it leaves.** [The first tries](first-try-of-a-refused-client.md) of each address. A node blocks 128 addresses at a time, and only on Linux, where the kernel allows socket filters. It resets the others without a word.
At first the address of a listed origin node or relay [was never blocked](refused-caller-on-a-nodes-machine.md).
