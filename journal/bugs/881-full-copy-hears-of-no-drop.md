# A full host kept a retired release

**Fixed.** Found by a model that tested [the memory stop](../a-node-stops-before-its-memory.md).

- **How it showed.** A host was full, and a second release took half of its rows. That was retired, and the relays freed it. The host did not, so it would have refused after the bound.
- **Cause.** Drops come with a session's Start, and a full copy began no sessions.
- **Fix.** A full copy subscribes to each sender 20 times in a target, and ends that session once it has started. It takes no rows in it.
  Beside a full relay that did so every 0.7 s, its sibling delivered rows in 13 ms at the median and 51 ms at most. Without those sessions it did the same.
- **Rejected on paper.** Asking only when the catalog changes, since the catalog can arrive before the sender has the drop.
- **Test.** `TestAFullCopyHearsOfADropAndGoesOnInItsRoom`, with a mutant.
