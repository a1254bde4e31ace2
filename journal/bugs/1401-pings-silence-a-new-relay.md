# New relays never took over from lost ones, on a thin link with a short target

**Fixed.** Found by a model that tested relays under random faults.

**How it showed.** Both relays of a region were lost, and new ones were listed at new addresses. With links of 2 Mbps and a target of 2 s, they were not ready after ten bounds. The origin had dropped them for silence 34 times in 40 s.

**Cause.** A joining relay has only the floor of its region's budget, about 6 kB/s to the origin. Every peer pinged it each 120th of a target, and its kernel's acknowledgements are charged to that floor ahead of its own frames.
So it sent none, its reports were never steady, and the change never took the step that would have given it a share.

**Fix.** After three pings to another site with no frame in between, a connection pings only twice a second, until a frame comes. The far end's own frames so pace what it must acknowledge.
Nothing changes at a target of a minute or more, which never pings faster, nor inside a region.

The new relays were then ready after 7, 8 and 8 s, with a bound of 4 s, and none was dropped. With 12 origin nodes and a bound of 20 s they took 24 s.

**Not chosen.** The change could have gone on once a new relay had merely connected. That would have left any other relay with only a floor to be silenced in the same way.

**Test.** `TestPingsToAnotherSiteSlowDownWhileTheyGoUnanswered`. Without the fix a silent relay got 500 pings in 10 s, in place of 22.
