# A tunnel's headers were in no budget

**Fixed.** The promises admitted it, and no known issue did.

**Cause.** A budget is charged from TCP's counters. A VPN or an overlay adds 50 to 100 bytes to each packet after that, which is 3 to 7% of a full one, and doubles an acknowledgement.

**Fix.** `tunnel_headers` is added to each segment's header. The allowances for packets that no socket counts grow with it, as does the least budget, and a node reads more slowly where the way back is narrow.
To lower the budget by a fixed part would not do, since the part depends on the size of the packets. To infer the headers from the MTU would be a guess, and misses a tunnel on jumbo frames.
It is one number for the cluster, so a link with no tunnel gives up that part. A number for each link was not built.

**Tests.** `TestAFullLinkStaysWithinItsBudgetWithATunnelsHeaders` adds 80 bytes for each packet that the kernel counts on the link, with no real tunnel. The fullest window has 0.983 of the budget, and 1.035 without the charge.
