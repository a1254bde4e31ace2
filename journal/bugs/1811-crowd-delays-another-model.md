# One model's crowd delays another's trainer for longer than it did

**Open.** Nothing is lost.

**Found by** a model that [tested the remedies for overload](../tries-against-the-short-window.md). Three origin nodes shared one core, and 300 trainers of one model offered more than they took. A trainer of another model submitted ten rows every 50 ms.

**How it showed.** Its slowest batch took 1.6 to 3.4 s in four runs of `70dc1d70`, against 0.7 and 0.9 s in two of `bbf1eae2`. With a deadline of 1 s, 5 to 31% of its batches failed, against 1 and 4%.

**Cause.** It is not known. On `bbf1eae2` the window hardly filled under this load, and now it does. Our guess is that it falls from 64 MiB to about 4 in one tick, so that no model gets in until the node has worked off the difference.

**A wrong guess.** We first blamed the answers that an overloaded node holds for 0.5 s. We held them only for a stream that had waited for over 0.1 s, and 34% failed. We held them only behind eight streams of the same model, and 11 and 27% failed. Neither was kept.

**Test.** None shows it.
