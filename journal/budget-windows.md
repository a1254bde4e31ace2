# Checking a window with a sampler that stalls

**Problem.** Freshet aims within about 1% of its budget, which is 100 ms of a 10 s window. On a busy machine the
sampler stalls for that long, between reading the clock and reading the counter. The check must neither blame Freshet
for that, nor let it hide there.

**Options.** Simulated: a steady sender, a sample every 10 ms for a minute, and one read in 1,000 stalled by a uniform
time up to the limit shown. Runs that were called over budget, out of 100:

| rule | at 0.99 of the budget, stalls up to 50 ms | 200 ms | 500 ms | at 1.005, any of these |
|---|---|---|---|---|
| one timestamp a sample | 0 | 64 | 96 | 100 |
| clock before and after; accuse on the most that a window may have carried | 0 | 99 | 100 | 100 |
| clock before and after; accuse on the least | 0 | 0 | 0 | 100 |

**Choice.** Accuse on the least. Alone, that would pass a run with hardly any samples, so the most is worked out too,
and a run in which it exceeds 1.2 fails as "not checked". `budget_peak` is neither: it interpolates between samples,
since the least is always about one gap too low.
