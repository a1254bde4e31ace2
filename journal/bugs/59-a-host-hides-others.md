# A host could hide other nodes from readers, or end their feeds

**How it showed.** A holder of the region's host certificate listed each honest node's address with a shard that holds nothing, and readers found no host. Or it connected under an honest host's
name and address, again and again, until that host refused lookups.

**Cause.** A host chooses its name and address, and three places let the latest word under one of those replace the earlier: a reader's table of addresses, a relay's sessions, and a relay's roster of names.

**Fix.** None of the three replaces any more. Both clients take the union of the shards that are listed for an address. A relay tells its hosts' sessions apart by their incarnations, which no other host hears.
And it lists every host that is connected, with a number after a name that is taken.

**Tests.** `TestAHostCannotHideOtherHostsFromReaders`, `TestAHostCannotEndAnotherHostsFeeds`, `TestAHostUnderAnothersNameDoesNotReplaceItsListing`.

**Cost.** After a host has lost power, its old session stays for up to 4 s beside the new one, and the host is counted twice. A thief can still offer itself to its own region's readers, and lie to them.

**Found by** the review that made the list of known bugs.
