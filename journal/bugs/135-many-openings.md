# Many trainers that open together, or many publishes that time out, can stall the origin

**Open.** Found by a model that read the journal and the documents. Both halves have now been shown, with 48 groups, TLS, three origin nodes and two relays on one core, and the trainers on two others. Each figure is one run, on a busy machine.

**Openings.** 1,024 Go trainers open together, and each publishes one batch.

| code | all published after | leaders lost |
|---|---|---|
| before the fix of 425 | 22 s; 13 s | 0; 0 |
| with it | 39 s; none in 42 s | 57; 0 |
| with it, but openings overtake nothing | 19 s; 14 s | 0; 0 |
| tried: hold such refusals for up to 5 s, until the openings have passed | 555 in 41 s; 19 s | 72; 1 |
| with it, and trainers that only open | opened in 14 s; 13 s | 0; 0 |
| tried, for those: a node asks group 0 about 16 writers at a time | none opened in 42 s; 32 s | 190; 43 |

So the rule that an opening overtakes other writers' requests, from the fix of 425, makes this worse: every first batch is refused, and sent again while others open. The rule stays, since it prevents a loss. Neither try at a remedy was kept. [Earlier runs](../opening-a-thousand-trainers.md), in the full shape, lost leaders without that rule too.

**Timeouts.** 32 trainers kept 128 publishes each in flight, with a timeout of 1 s. In 25 s, 5 succeeded and 97,000 timed out. No leader was lost, and a publish succeeded 1.7 s after they stopped. We guess that, with every queue in order of arrival, each request's turn comes when its time is nearly up. No remedy was tried. Clients could drop a request that has less time left than a round trip.

**Test.** None. The runs take cores of their own, and vary too much for an expected failure.
