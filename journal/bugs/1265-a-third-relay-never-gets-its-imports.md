# A third relay never got its imports, and the next region refused

**Fixed.** No answer was wrong.

**Found by** a model that tested a region on real processes.

**How it showed.** One of a shard's three relays was restarted or added. After 155 s it imported 9% of the bytes, and not a third. Its siblings' shares of the link to the next region did not fit their work, and that region refused.

**Cause.** A relay that the importer feeds keeps no session with the third. `failover` took that for a sibling that was behind, and later for one that refused, so the relay never claimed its partitions.

**Fix.** A sibling that was not asked is neither. It stays unasked until the bid has been answered: on a long link, a new session would count as behind and end the bid first.
The restarted relay had its third after 9 s, and the next region was at most 6.7 s old.

**Test.** `TestOneOfThreeRelaysGetsItsImportBackAfterARestart`, in the simulation. It failed without the fix.
