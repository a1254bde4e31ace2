# Once a table had been dropped, relays took no rows from a host

**How it showed.** After a drop, even of an empty table, both relays started empty beside a host that had every row. All 4.4 MB crossed the link again, against 10 kB without the drop.
At 3 TB that takes longer than the bound.

**Found by** a tester of the feeds. `TestRelaysTakeOnlyPublishedRowsFromALyingHost` also failed, for the second cause.

**Causes.** The sender's Start brings the drop, which ends the hosts' sessions. The relay then looked among those sessions for a host to fetch from.
And a fetch clears the drops in a host's Start, which since [bug 66](66-flipped-frontier.md) made it fail its checksum.

**Fix.** A relay remembers what each connected host last claimed. A fetch clears the checksum with the drops: it believes nothing of a host's anyway.

**Test.** `TestRelaysAreRefilledByAHostAfterATableWasDropped`.

**Cost.** None measured.
