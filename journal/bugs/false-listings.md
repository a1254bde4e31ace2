# False listings crowded a region's hosts out of its readers' tries

**How it showed.** A holder of the region's host certificate connected 300 times, as ready hosts at addresses where nothing listened.
With three honest hosts ready, a reader failed 381 of 419 lookups. It is a sibling of [bug 59](59-a-host-hides-others.md).

**Found by** a tester of the ports.

**Cause.** A lookup tries four hosts, and chose them evenly among all that were listed.

**Fix.** Both clients keep the last two tries for proven hosts, if one is ready: those that have answered this reader, or are at a relay's address.

**Tests.** `TestFalseListingsDoNotCrowdOutAHostThatHasAnswered`, `test_false_listings_do_not_crowd_out_a_host_that_has_answered`. The tester's run then had no failure.

**Cost.** A new reader's third and fourth tries go to the relays that serve. A lookup still spends two tries on false listings.

**What the fix broke.** With both relays and 2 of 6 hosts dead, 30 of 600 new readers failed their first lookup, where 13 had before: the last two tries went to the dead relays.
So up to two tries of relays that have never answered the reader no longer count, and four dead copies cannot fail a new reader if two are relays. Such a reader may now ask six hosts for a row.
`TestANewReaderGetsPastDeadRelaysAndTwoDeadHosts` and `test_a_new_reader_gets_past_dead_relays_and_two_dead_hosts` show the worst order. The run of 600 was not repeated.

**Limits.** A thief that answers is proven too, and can then fail lookups as it can lie in them. Where no relay serves, a new reader must first find an honest host by chance.

**Ruled out.** The same tester saw a host cancel half the calls of 400 honest clients, which each asked it for 65,536 rows at once. Those were plain connections to one host, which never retry.
A reader goes to another copy after any error: `TestALookupThatAHostCancelsGoesToAnother`.
