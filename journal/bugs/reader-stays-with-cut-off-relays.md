# A reader stayed with old relays that were cut off and still answered

**How it showed.** Both relays of a shard were cut off from the origin and replaced, but clients could still reach them. They and the plain hosts went stale. A running `Reader` failed rows that a new relay was serving. It returned errors, and nothing wrong.

**Found by** the audit, in `replace-all` with seed 964007.

**Cause.** A reader [asked its hosts for relays](reader-never-finds-new-relays.md) only when no relay answered. The old ones answered, with their old list.

**Fix.** Both clients also ask hosts, at most every 2 s, once two refreshes in a row have shown one of these signs:

- Some partition has no host that is ready and whose last lookup went well. A host that only claims to be ready thus hides nothing.
- The relays no longer list a host. It is asked first. Old relays may serve for 15 minutes more, and the reader forgets such a host after one.

A hint still only says where to ask. What answers there is ignored unless it has the reader's region, cluster and shape, so it can neither choose the reader's cluster nor fail its refreshes.
A hinted address that has placed the reader in another site is left alone for a minute, however often it is named.

**Tests.** `TestAReaderFindsNewRelaysWhileACutOffOldOneStillAnswers`, the others of `client/replaced_relays_test.go`, and `python/tests/client/test_replaced_relays.py`.
With this fix alone that seed found the new relays, and then showed [the next bug](tries-spent-on-hosts-that-cannot-answer.md).

**Cost.** While a sign lasts, and so for a minute after any host has gone, a refresh makes two more calls. It takes up to 1 s longer if those hosts are silent, and 3 s more if a relay that they name is.
A stolen host can have its region's readers dial four addresses of its choice every 2 s, as it already could by listing them as its own.

**Limit.** A reader learns nothing until one of its plain hosts knows a new relay.
