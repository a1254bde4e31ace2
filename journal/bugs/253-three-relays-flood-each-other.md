# Three relays on a shard flood each other with raw rows

**Fixed.**

**Found by** a model that tested feeds.

**How it showed.** They sent each other 12 to 15 times the bytes that they imported.

**Cause.** Each relay took from every sibling, so each block came twice, the second time without its bases.

**Fix.** A restored relay that is caught up with the importer takes from no other sibling, as a host does. In any doubt it takes from all.

**Test.** `TestThreeRelaysSendEachOtherNoRawRows`.

**Cost.** When the importer fails, the other two begin with a comparison. Nothing changes for two relays.
