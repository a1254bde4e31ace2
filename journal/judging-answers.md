# Judging every answer as it arrives

**Problem.** A default run returns over 100 million rows to its readers, and the 20 GB model has 78 million rows.
Every answer must be checked, and a check that accuses falsely once in a billion rows would fail most large runs.

**Options.**

| option | why, or why not |
|---|---|
| Log everything and check afterwards, as Jepsen does | Not built. Served error needs the latest value at the time of each answer, so the log would hold values: tens of GB for a default run |
| Make values describe themselves (a version or checksum inside the weights) | Not built. It changes the bytes that the coder is measured on |
| Keep a short history of hashes for each row, and judge at once | Chosen |

Measured on one of 32 slices of the 20 GB model (2.4 million rows, eight hosts for each row, every host scanned
every 15 minutes), on a busy machine: 1.0-1.3 µs to judge a row, and 3.1 µs to draw and record a write.
Memory was 553 bytes a row for the model alone, 1,179 with the record after an hour, and 1,260 after 90 minutes.
It was still rising, ever more slowly; the limit is three remembered versions for each row and host. I had guessed 800, by forgetting that scans
touch every row on every host.

**Three things made it exact.**

- *One publish in flight for each row.* With two, the lab could not say which should win. The newest value waits
  instead, and its wait counts as staleness. The cost: while one Raft group has no leader, the other groups' rows in the
  same batch wait too, so the lab overstates the staleness that a failover causes.
- *Answers that overtake their acknowledgement wait for it.* Matching them by hash is ambiguous, because a creeping row
  often rounds to the same bytes twice, and "not found" has no bytes at all.
- *Numbers and violations use opposite ends of each doubt.* Staleness runs from the scheduled hand-over to the answer's
  arrival. The bound runs from the acknowledgement to the lookup's sending.

**Refused rows** are left out of `served_error`. As zeros, one refusal in 10,000 would outweigh all real error
(about 1e-4); as exact, refusing would pay. They cost 900 s in the staleness and count in `late_share`.

**How I know the numbers are right.** A toy store that lags by a fixed time has a closed form for mean staleness and
served error. On a fake clock the whole lab matches them within 3% and 6% (`TestNumbersOfAFixedDelay`).
On a real cluster (64 MB, speed 30, two regions), raw rows sent oldest first measured a mean of 387 s, a p99 of 909 s and an
error of 866e-6. The fluid model, which shares no code with the lab, gives 373, 890 and 912e-6.

**The lab fell behind, twice.** Both times the run failed as it should. On an overloaded machine the trainer lagged
15 s and the readers 4 s. The trainer shared a lock with every answer, and walked over all rows in flight at each dispatch;
it does neither now. Then `starvation` at 128 MB and speed 30 (133,000 writes a second) left it minutes behind on eight cores.
I blamed the drawing of steps and spread that over cores (0999ff2). That was wrong: one core drew 1.75 million rows
a second and eight 2.10 million, and the machine was simply full. I took it out again.
