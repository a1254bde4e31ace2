# A killed caller's plain `Publish` without `lifetime_ms` lands over a later row

**Fixed** as [bug 1205](1205-plain-publish-without-a-lifetime.md), by the refutation below. The rest of this file is from when it was open.

A caller takes a reading of a node's clock. In one world it sends its request, which stalls, and is killed, and a successor then publishes the row. In the other, that row comes first, and the caller then sends the same bytes and waits.
The origin must take both or refuse both.

**The nearest refutation, on paper only.** The `clock` of a reading is opaque, so it could also carry the time at which it was given out. That is a lower bound on the time of sending, and [the rule for late writes](../late-writes.md) needs no more.
The origin would refuse both worlds with `ABORTED`, and a live caller that sends again with the trailer's reading would get through. That breaks fewer callers than requiring the field, but still some:

- A caller with a long expiry and no retry would fail whenever another writer had published its row since its reading, or its table, if the reading is 10 s old. The example in `docs/api.md` is such a caller, and so are those of `e2e/writers_test.go`.
- The manual of `cce6a6c3` says that after `ABORTED` the call has taken no rows. An overtaken batch may have landed in other groups.

So it was not built. A caller that sets `lifetime_ms` accepts both of those, and is safe.
