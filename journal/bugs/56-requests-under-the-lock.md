# One receiver's requests took all of its sender's time

**Found by.** The review that made the list of known bugs.

**How it showed.** A stolen relay sent reports of a million reads each, and the origin acknowledged no publish. A stolen host did the same to
its relays, until honest hosts refused. `Check` and `Subscribe` cost as much for far fewer bytes.

**Cause.** Each of these is handled under the partition's lock, which commits and pings need too. Only the size of a frame was limited.

**Fix.**

- A report of more than 8,192 rows, which no honest receiver sends, ends the connection.
- Reports, subscriptions, checks and answers to comparisons draw on an allowance of half of each partition's time (`link/allowance.go`).
  Past it reports are dropped, and the rest wait. All the relays of a site share one, and all its hosts another. One for each connection
  would not do, since a host can connect under any number of names.
- Sessions inside a site that want turn after turn, as in a first load, wait for the lock one at a time. Those across sites already did.
  This part rests on reasoning: no test shows its effect.

**Tests.** `TestARelaysReportsOfReadsHoldUpNoPublish`, `TestAHostsReportsOfReadsStopNoOtherHost` and `TestAReportOfTooManyReadsEndsTheConnection`
for the first. `TestRequestsOfAnyNumberOfConnectionsTakeHalfOfTheTime`, `TestPastTheAllowanceOnlyRequestsThatMatterWait` and
`TestOnlyCostlyRequestsWaitForTheAllowance` for the second.

A stolen relay also flooded each origin node with messages that are within the limits. These are the publishes in 6 s, with 200,000 rows and the whole
cluster on two cores, one run each:

| the flood | none | reports of 8,192 | checks | subscriptions |
|---|---|---|---|---|
| before | 1,140 | 267 | 77 | 416 |
| after | 916 | 194 | 172 | 310 |

So on two cores only checks did clearly less harm. A flood of `Hurry`, which is next to no work under the lock, left 249 and 350: what remains is the cores that it takes.

**Cost.** Where honest requests would take over half of a partition's time for over a second, as when many hosts compare at once, they take up to twice as long,
and reports of reads are lost meanwhile. That was not measured. A thief among the hosts still slows those that are catching up, and still takes cores.
