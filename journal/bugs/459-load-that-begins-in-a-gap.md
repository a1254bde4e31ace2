# A load that begins while a region's relays refill runs unpaced

**Fixed.**

**Found by** a model that tried to break the fix of [254](254-paced-load-runs-free-in-a-gap.md).

**How it showed.** Both relays restarted on empty disks, and filled over the link while the hosts served on. An import that began then published 160 s of the link in 7 s, and a third of all lookups failed.

**Cause.** The pacer bridges a gap from the region's last good report, and looks at the regions only while a load asks. So it had none.

**Fix.** A region whose relays prove no age, but have ready hosts, has no room.

**Test.** `TestALoadThatBeginsWhileHostsServeWithoutTheirRelaysWaits`.

**Cost.** Such a load waits until the relays have filled, or the hosts have passed the bound.
