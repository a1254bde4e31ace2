# Slow hosts' backlogs make a relay stop for memory

**Fixed.** Found by the same model as [bug 1331](1331-slow-hosts-stall-their-relays.md). It is an outage, and no row was wrong.

**How it showed.** Relays that took under 500 MB ran under a limit of 1,400 MB, beside 16 slow hosts and a model that gained ids. They logged "memory is short", and stopped importing for 5 to 22 s at a time, in two runs of two.

**Cause.** Each slow host's backlog took about 86 bytes for each row that it lacked. Feeds grow until a tenth of the limit is free, and the collector's garbage comes on top. The rows then gave way, and the backlogs did not.

**Fix.** That of bug 1331: a host that is behind [costs its relay no memory](../rounds-in-place-of-backlogs.md). In the same case no relay then stopped. The feeds' limit still never falls below what they hold. That can now matter only for the backlogs of other regions.

**Tests.** Those of bug 1331. The second compares the feeds' memory with one host behind and with six.
