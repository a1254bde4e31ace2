# Status that does not grow with the hosts, and spends no budget when asked

**Problem.** `freshet status` must tell of up to 8,000 hosts in other regions. Every byte
between sites counts against a budget, status included, and an operator looks most often
when a link is already full.

**Options.** Only the last was built.

- The command asks every host. Its bytes cross the links outside any sender's budget, and
  grow with both the hosts and the people watching.
- Relays forward each host's report. That is inside the budget, but the bytes into the origin
  grow with the hosts.
- Relays send a sum. Hosts report to their relays, and a relay sends counts, one example of
  each kind of trouble, and a few bytes for each partition. It rides on the feed connection,
  so the budget covers it. `TestARelaysReportDoesNotGrowWithItsHosts` holds the report for
  2,000 hosts within 4 bytes of the one for 2.

**What it costs.** The origin cannot list hosts; a relay's `Describe` can. A region that is
cut off shows only as silent, with its backlog and its last report's age plus the time since.

**Details that were not obvious.**

- A host has two or more relays, so sums would count it twice. The host names the one that
  is to count it: the first by name that it is connected to.
- Hosts are listed nowhere, so a dead one would turn "499/500 ready" into a healthy "499/499".
  A relay counts it as lost for ten minutes.
- The frontier's age is no measure of a catch-up: it stands still until the last old row has
  gone. Nor is the backlog, which is large even when all is well. Progress is the fall in the
  rows that have missed the target.
- `freshet verify` must know when thousands of copies have all been audited. Each level
  reports one number, the time since its least recently audited copy finished.
