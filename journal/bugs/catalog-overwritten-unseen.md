# A catalog overwrote one that its author had not seen

**How it showed.** Found by reading. The leader of group 0 amends what it has applied. If an entry was slow to commit, the next one was made without it, and won by its higher revision.
A step of a change of relays, or a longer bound, was then in force for a moment and left no trace: no floor, and no `LongestBound`.

**Fix.** A ledger takes only a catalog that descends from its own ([bug 25](25-lost-catalog.md)). The second entry does nothing, and the leader amends again.

**Test.** `TestACatalogDoesNotOverwriteOneThatItsAuthorHadNotSeen`.

**Cost.** None beyond that bug's.
