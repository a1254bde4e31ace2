# A host's rests made it stale

**The problem.** Each large run of `BenchmarkSteady` had 380 to 940 lookups refused, on a link that held the target.

**Wrong guesses.** We suspected the start, and then a link that could not be filled. Four runs with up to 80,000 rows a second refused nothing.
What differed was the bytes for each host. With rows four times as wide, one region, 512 MB and speed 60, 132 lookups were refused.
The relays' frontiers were then 590 s old, as they should be, and the host's 810 to 897 s.

**The cause** was [the rests between a host's chores](chores-beside-lookups.md). They leave an eighth of a core at first. Stints grew by their first length every
ten real seconds, which is ten minutes at speed 60. Worse, one idle moment undid all the growth, so a host under steady load fell behind again each time that it caught up.
That is no artefact of speed: by our estimate, a host at full size would have been half a minute behind its relays on average.

| one run each | refused | the host's frontier behind the relays', in the model's time |
|---|---|---|
| before | 132 | 220 to 300 s |
| each row from one relay only, which is less work | 0 | up to 55 s in the minutes that we looked at |
| **stints double 60 times in a target, and halve by degrees** (082562a) | 0 | up to 6 s there |

With the usual target, the first twenty seconds of a burst are paced as before. Later stints are longer, up to 19 ms, so a long catch-up or checkpoint
ends sooner and delays lookups more. We have not measured that, nor repeated the runs with four regions on 32 cores.
