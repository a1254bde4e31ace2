# A wide `networks` entry locked another site out of its own nodes

**How it showed.** Europe was given `networks: [10.0.0.0/8]`, and the training site, at 10.0.0.x, none. The origin nodes then refused `freshet status` from their own subnet.

**Found by.** A tester of the fix for [bug 68](68-uncounted-traffic.md).

**Cause.** Any given network went before the subnets of listed nodes, though the documents call those the default.

**Fix.** A site that is given no network has the subnets of its nodes, and those go before a wider network.

**Tests.** `TestAWideNetworkTakesNoSubnetFromASiteThatIsGivenNone`.

**Cost.** None. The site's machines outside those subnets are still where the file says they are, and the refusal says to correct `networks`.
