# Late runs after the work on speed

These are of `c18d1f92`. Stolen time is summed over the cores. No run had a wrong row.

**`crowd --trainers 1024 --speed 170`,** on a separate machine of 32 cores, measured for 30 s. The target is 1.1 million rows a second, and all three miss it.

| seed | rows a second | µs a row | p99, s | stolen, s |
|---|---|---|---|---|
| 155401 | 1,022,406 | 14.6 | 15.9 | 4.2 |
| 155402 | 1,081,331 | 13.9 | 11.1 | 2.1 |
| 155403 | 1,077,571 | 14.2 | 11.2 | 0.9 |

Our limit of 160 s cut off the three runs of `b66370e3` that came between them, so there is no ratio.

**`bench/shard wide --rate 1300000`** failed for lag in all six runs on that machine, which was being robbed.

| | seconds behind | stolen, s |
|---|---|---|
| `c18d1f92` | 47; 30; 12 | 237; 71; 22 |
| `bbf1eae2`, in turns | 66; 55; 8 | 405; 187; 17 |

On another machine of 32 cores it held in three runs of three, with a lag of 0.2 s and 25, 6 and 11 s stolen.

**`bench/shard faults`** passed there with seeds 20311 and 20312, whose pauses took 5.9 and 5.6 s, with 1% of the time stolen. **Seed 20313 failed,** with 7% stolen: it had 20 violations, and healthy nodes were 13.9 s late.
We had filtered the violations' text out, so it is only inferred that all of them were lag. `starved` passed its one run at full size: healthy nodes were 0.7 s late, and the starved ones recovered in 10 s.
