# Counting wire bytes

No ten seconds may exceed a link's budget, and yet each 1% of the link left unused costs about 1.4 s of
mean staleness. So the aim is to run as close under the line as the kernel's own counters allow.

Everything here was measured by `go test ./internal/network/link -run TestWire -v -wire -parallel 20`: three sender
processes and two receivers in network namespaces, a budget of 17 Mbit/s, a tbf at twice that, and its
counter read every 5 ms. *Use* is over the last 30 s. *Peak* is the busiest window that the samples prove;
the machine was busy, and gaps in sampling left up to 3% of doubt above it in some runs.

## Bucket or window

All options charge from `TCP_INFO`. Each is the chosen code with one or two lines changed.

| use | steady | stalls (150 ms in 7 s) | 80 ms | 80 ms, 2% loss |
|---|---|---|---|---|
| token bucket, 40 ms deep, at 0.995 | 0.995 | | over: peak 1.002 | over: peak 1.0005 |
| the same at 0.985 | 0.984 | 0.970 | 0.984 | 0.980 |
| sliding window at 0.995, paced at that rate | 0.993 | 0.980 | 0.983 | 0.979 |
| **the same, paced up to 3% faster** | 0.993 | 0.991 | 0.982 | 0.981 |
| the same, with no reserve for bytes in flight | 0.993 | 0.992 | 0.990 | 0.982 |
| the chosen one with CUBIC | | | 0.980 | 0.368 |

The first and last rows are from earlier runs that measured use over 15 s.

A bucket has to leave room for its depth and for the kernel's queues in every window, and what it loses in
a stall is gone. A window of what was really sent needs no such room, and can make up for a stall. The
price is that a node may be 0.3 s ahead of its rate when it dies or loses a lease, so whoever gains a share
waits 0.5 s. With that rule the nodes never need to talk about the budget.

Reserving one retransmission of everything in flight costs a round trip in every window: 0.8% at 80 ms,
nothing on a short link. No run without it went over. It stays, because one burst of loss can resend a
whole round trip at any moment, and beyond 50 ms that is more than the margin.

## The chosen design under faults

| 80 ms unless said | peak | use afterwards |
|---|---|---|
| 1 Mbit/s, no delay | 0.984 | 0.981 |
| 1 Gbit/s, no delay | 0.994 | 0.992 |
| 300 ms | 0.979 | 0.957 |
| 10% loss | 0.980 | 0.958 |
| rows both ways | 0.989 | 0.981 |
| rows both ways, 10% loss | 0.982 | 0.962 |
| receivers paused 0.3, 3 and 7 s | 0.994 | 0.985 |
| a sender paused while its lease moves | 0.990 | 0.984 |
| cuts of 0.1 to 8 s | 0.993 | 0.983 |
| a sender killed 19 times in 19 s | 0.989 | 0.984 |
| leases moved five times | 0.989 | 0.984 |
| 67 Mbit/s lowered to 66, then 5 | 0.993 | 0.983 |

At 10 Gbit/s, on a quiet machine of 8 cores, the peak was 0.994 and use 0.993 with the tbf only counting.
With it shaping, and so splitting every segment, use was 0.28.

## Two wrong guesses, both in f0a2390

**"SACK options add nothing to a data segment, since they displace payload."** They do displace it, and
so the payload that was charged was smaller and the option was free. With rows going both ways and 10%
loss the peak was 1.0015. Every segment now pays for the longest option for a second after a gap.

**"Stop reading when acknowledgements overdraw the budget."** With 100 Mbit/s one way and 1 Mbit/s back,
the way back peaked at 2.95 times its budget: the kernel goes on acknowledging into its buffer, and
reading in bursts probably made it grow that buffer. `SO_RCVBUF` would bound it, but is itself capped by
`rmem_max`, usually far below what a long link needs. Reads are now paced evenly at twelve times the
reader's own share. The peak is 0.08, and such a link carries only 12 Mbit/s: the way back should have at
least a tenth of the budget.
