# The status page runs beside the cluster

**Problem.** People open a status page when something is broken, and often several at once. It must
work then, add nothing to a full link, and never show an old "all is well".

**Options.** Only the second was built.

- Every origin node serves it. That is one command fewer. But the page dies with the node that it came
  from, its history with it, and under mutual TLS each browser needs a client certificate.
- `freshet watch` serves it, and calls `Status` once a second on whichever origin node answers first.
  It holds the certificate and the history, and more viewers cost the cluster nothing. Its history begins when it does.

There is no framework or build step: four small modules, which make elements and never parse markup, since a host chooses its own name.

**Thousands of hosts.** A dot for each host would need each host's state to cross the link. So relays count
hosts by cause and name one of each, and `freshet hosts` lists them all inside the region. With 2,000 real
hosts in four regions, of which 38 were killed and 60 restarted, the page showed just those counts, and fitted
on one screen. The browser fetched under 5 kB a second, two and a half minutes into its history.

**What status did not say.**

- *An origin node cut off from the regions.* Its groups moved, the others still heard every relay, and status said that all was well.
  Now a node that hears no relay of a region that another hears is named. Relays dial each origin node apart, so after
  any start that is so for a moment. Hence the node must have been up, and the other must have heard the relay, for five seconds.
- *How long a silent region has left.* It said "within 15m" however long the silence. Origin nodes now keep each relay's
  last report, and age it. That is a worst case, since rows may be going round by another link, and so it is drawn dashed.
  We did not use the feed's own belief, which says nothing of partitions that are routed another way.
- *A host that had just restarted.* A screenshot showed "3 of 3 ready" in a region of four. A host's first report names no relay to count it,
  so now the one that counted it before goes on doing so.

**Cutting a link without root.** The demo's relays reach the origin through a TCP forwarder in the demo's own process.
Stopping the relays with a signal would be simpler, but then hosts lose their relays too, and that is another fault. A switch in the nodes
would ship in every cluster. The forwarder resets connections, so a cut is noticed at once; the lab drops packets, as real cuts do.
