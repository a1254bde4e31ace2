# Two kinds of caller can still put a link over its budget

**Open.** Both break promise 3. They are what the fix for [bug 68](bug-68-uncounted-traffic.md) leaves.

**Found by.** The author of that fix, who listed them as limits.

**A caller that nothing places is served.** It is outside every given network, and outside the subnets of the listed nodes.
In `TestAnExportFromAMachineThatNothingPlacesStaysWithinTheBudget` one export takes 18 times the budget. To give every site its `networks` avoids this.
The same holds for a connection that is opened while a node that has just started is still looking up names, which may take 10 s.

To refuse every caller that is not placed would close it. But then a cluster with no `networks` would refuse its own trainers unless they shared a /24 with an origin node, and an upgrade would be an outage.
To try next: refuse such callers once the node's own site has been given `networks`, and have status warn of them until then.

**A refused caller that keeps trying fills the link.** What it sends is in no budget, since it is not a node. Origin nodes and relays charge their refusals to the link, but a plain host has no share to charge.
In `TestRefusalsOfACallerThatKeepsTryingStayWithinTheBudget`, some hundreds of tries a second put a host's answers over a budget of 400 kbit/s.
No node can close this altogether, since the caller's packets have crossed before it hears of them. Only a firewall in the caller's site can.
