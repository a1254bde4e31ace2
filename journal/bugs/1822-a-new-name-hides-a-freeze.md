# 1822: A caller's new name hid a freeze that its connection showed

**Fixed.** A wrong answer. Found by a model that tested [the fix of 1742](1742-copies-of-a-snapshot-share-a-name.md), which had caused it.

- **How it showed.** No machine was frozen. To a host, a freeze of the cluster is the same as a gain of both of a caller's clocks, so a Python ranker's clocks gained ten minutes. Its wall clock was an hour slow, and also stepped ahead by 2 s. The link was full, and the bound was 20 s. The unchanged relays served it. They refused it without the step, and at `bbf1eae2`.
- **Cause.** The step gave the caller a new name, under which the host knew no uptime, and assumed the cluster's wall clock. The host takes the lesser of the name's doubt and the connection's, so that assumption overruled what the connection had seen.
- **Fix.** On a connection that has had two names, the connection's own doubt counts in full, as before callers had names. The same run was then refused.
- **What is left.** On a new connection such a caller is new to the host, which is [a known issue](../../docs/known-issues.md#a-freeze-of-every-machine). The guarantees now say so.
- **Test.** `TestANewNameTakesNoDoubtFromAnOldConnection` failed without the fix.
