# Tries against audits beside rounds, and the alarm of lost rows

A model that had not written [these changes](audits-beside-rounds.md) tried for 25 minutes to break them at `dbd75b32`, and found no loss or wrong answer. It found [one slow case](#wrong-values-on-a-restarted-host), which is open.
It ran real origins, relays and hosts on one to four cores of a very crowded machine, so the times are rough. We did not keep the stolen time.

## A true loss

The origin was put back on a backup that was a few seconds old, the relays were emptied, and the operator resumed. One host alone had the lost rows.

| the host | runs | status named it after | it saved its rows |
|---|---|---|---|
| ran throughout | 1 | 5 s, as at `c18d1f92` | yes |
| was paused through the restore | 1 | 8 s | yes |
| was paused, woke for 20 ms, and was paused again | 1 | 8 s, and 9 s at `c18d1f92` | yes |
| was paused before the backup, with later rows in its sockets | 2 | 8 and 9 s | yes |
| lagged on a card of 0.3 or 0.45 Mbit/s | 5 | 8 to 22 s | yes |

A sixth run on the thin card gave no alarm in 30 s, though the host saved its rows, and so did one at `c18d1f92`. In one run there, the host that was paused before the backup neither spoke nor saved.
Those three runs did not check that the host had any lost row, so they prove nothing. The five in the table's last line did check.

By our reading, every mark that made a host save its rows at `c18d1f92` still does.

## Wrong values on a restarted host

We gave 300 cold rows other values, under good checksums, in the memory of three hosts, and saw each serve them. Two had cards too thin for the changes, of 1.5 and 2.2 Mbit/s. Rows were written and deleted throughout.

- After SIGTERM they answered again in 1, 69 and 71 s. Each had mended exactly 300 rows, and its first answer had no wrong one.
- We then forged 50 more on each. `freshet verify` took 81 s, and counted exactly 150, so rows that were only late did not count.
- With a relay killed 8 s into the verification, one thin host was ready after 108 s. The other was still mending rows when our own time limit ended the run, at 117 s.
  In a second run neither was ready in 170 s. They had mended 277 and 291 of the 300 rows, and refused lookups meanwhile. We did not find the cause, or run this at `c18d1f92`, where such a host was not ready in 180 s even with no fault.

## Hosts that restart together

These are the seconds until the last host was ready, in three restarts of one cluster for each build. No answer was wrong.

| hosts | rows | rows a second | `c18d1f92` | now |
|---|---|---|---|---|
| 6 | 400,000 | 60,000 | 1.9, 4.8, 4.2 | 3.8, 2.5, 5.1 |
| 5 on one core | 900,000 | 140,000 | 3.3, 4.7, 4.2 | 4.1, 5.2, 4.2 |
| 10 on one core | 500,000 | 130,000 | 23.3, 23.5, 19.0 | 25.3, 18.2, 19.4 |

The differences are within the noise. In the last line, relays reported 12 sessions that had left the log, against 6 before.

## The tests

- The short simulations pass. On one or two cores the first run reached its limit of 15 minutes with no failure, and the unfinished tests passed in a second.
- Six end-to-end tests of last copies, flipped bits and `verify` pass.
- The helper `hop` is as strict as it was. It skips only `Verified`, which is not for a `Receiver`, and `serving` is off unless a test sets it.
- `TestAnAuditHardlyDelaysALongRound` fails if a round never stops being young, and also if an old round leaves an audit equal bytes. In both cases a round of 6 steps took 18.

## Leads

- Why a host on a thin card is verified so slowly when its relay dies meanwhile, and whether that always ends.
- Restarts at a shard's full size and rate, and the hourly audit during a mass catch-up or of a slow sibling relay.
- A loss through a restore of memory snapshots, where no new term shows it.
- At `c18d1f92`, three sessions among the ten crowded hosts could not decode a block. We did not look for the reason.
