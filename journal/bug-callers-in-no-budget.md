# A refused caller can still put a link over its budget

**Open.** It breaks promise 3, and is what the fix for [bug 68](bug-68-uncounted-traffic.md) leaves.

**Found by.** The author of that fix, who listed them as limits.

**A refused caller that keeps trying fills the link.** What it sends is in no budget, since it is not a node. Origin nodes and relays charge their refusals to the link, but a plain host has no share to charge.
In `TestRefusalsOfACallerThatKeepsTryingStayWithinTheBudget`, some hundreds of tries a second put a host's answers over a budget of 400 kbit/s.
No node can close this altogether, since the caller's packets have crossed before it hears of them. Only a firewall in the caller's site can.
