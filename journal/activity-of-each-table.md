# The activity of each table

## The problem

Status described regions and links. It could not say which table filled a link, which was no longer trained, or which was asked for ids that it lacks.
The figures had to cost next to nothing on the hot paths, and stay small on a thin link back with 1,000 tables.

## The design

Every node keeps running totals by table (`replica.Traffic`). Metrics show them as they are. Status takes ten snapshots in each span, and subtracts the oldest from the newest.

| figure | chosen | not built, and why |
|---|---|---|
| rows, bytes | Leaders count when asked. The sum is left out unless it covers each partition once. | A partial sum would look like a loss of rows at every failover. |
| part of a link | The length of each block and piece, as a session hands it over. | Sharing out the framing too would be a guess. On a full link of 4 Mbps the tables came to 93.3% of the budget, and all traffic to 97%. |
| read staleness | The origin looks up, in the region's backlog, the 32 picks that it already makes of each report of reads. Nothing more crosses. | A host cannot know of a change that it lacks. Sending the versions that it served would add bytes to every row of a report, and the origin keeps no time for a version's successor. |
| not found | Hosts count exactly. Reports carry rates for 32 tables from a host and 8 from a relay, drawn at random. | All tables: 21 kB a report. The worst eight: the others never get a figure. Taking turns: reports are made twice as often as they are sent, so some turns would always be lost. From the reports of reads: relays drop the rows that they lack. |

## Costs

`go test ./internal/feeding/tally -bench Totals`, three runs on two cores of a busy machine, with no contention:

| | ns |
|---|---|
| a publish's part, or a block | 49, 57, 52 |
| a lookup of one table | 31, 34, 40 |
| a lookup of 100 tables | 1,764, 1,833, 1,720 |

A lookup also counts the zeros of its `found` column. Lookups are spread over 32 counters, one for each pooled batch. Whole calls were not timed before and after, nor was contention on many cores.

With 1,000 tables being read, the lookups add 170 bytes to a relay's report, 44 on a connection of 5,000 bytes a second, and 2 on one of 1,000. An idle relay adds none.

## How good the estimate of staleness is

The demo's readers measure the true mean over their last second. Status has its estimate over 10 s. Three readings, 10 s apart, with exact rows:

| region | readers, s | status, s |
|---|---|---|
| america | 1.20, 1.29, 1.17 | 1.18, 1.20, 1.21 |
| asia | 3.39, 3.32, 3.46 | 3.11, 3.33, 3.20 |
| europe | 7.97, 7.28, 7.21 | 7.04, 7.83, 6.83 |

A fourth reading, with `auto`, was far off: readers had 11.7, 12.1 and 13.9 s, and status 0.02, 0.32 and 2.99 s. The demo's trainer was then about 16 s late on an overloaded machine.
Readers count that, and the origin cannot see it. The manual says so. Rows that have overflowed into one bit count as fresh, which is not mended.

## Found on the way

The page replaces a card whose text has changed, so a list with live figures jumped back to its start each second. It now keeps its place.

## Tests that changed

- `TestAlertsDashboardHasAFigureForEveryQuery` now publishes and looks up throughout, asks for rows that exist, and has a target of 40 s. Reads of missing rows are not reported, so the panel of staleness would have had nothing. Its assertions are the same.
- `TestTheRecordIsBoundedAndKeepsTheLastStatusThroughAFailure` failed, because the charts' span had become a parameter that it did not set. It now gives the 30 minutes that it asserts.
