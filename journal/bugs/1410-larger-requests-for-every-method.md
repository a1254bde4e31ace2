# 1410: Any reader could make an origin node hold 450 MB of unread answers

**Fixed.** CI found it, an hour after [1220's fix](1220-receipts-outgrow-a-frame.md) had caused it. A model that tested relays had seen the same test fail in two runs of four.

**How it showed.** An origin node went from 51 to 505 MiB, for 150 calls of reflection whose answers nobody read.

**Cause.** The end of a load of 10,000 tables needs a request of 7 MB, and the limit had been raised for all methods. Reflection repeats its request twice, and every certificate may call it.

**Fix.** Only the services of tables, releases, rollbacks and writers take 8 MiB.

**Tests.** `TestUnreadReflectionsTakeLittleOfAnOriginNodesMemory` showed it, and `TestOnlyCallsThatListTablesMayBeLarge` has the rule.
