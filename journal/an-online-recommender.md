# What freshness is worth to a small recommender

**The question.** The lab measures staleness. Does Freshet's order of rows also give better predictions?
[The example](../python/examples/recommender.py) replays 100,000 ratings in 120 s through 300 kbit/s, with a target of 60 s,
and scores each batch before it learns from it. The model, the rate and the budget were chosen before the first run.

Log loss above the live model's, which is 0.5696 on MovieTweetings and 0.6132 on the made-up stream:

| | MovieTweetings: all | first half | second half | made up: all | first half | second half |
|---|---|---|---|---|---|---|
| Freshet | 0.0186 | 0.0243 | 0.0130 | 0.0142 | 0.0205 | 0.0079 |
| oldest first | 0.0185 | 0.0208 | 0.0162 | 0.0159 | 0.0177 | 0.0141 |
| snapshots | 0.0490 | 0.0504 | 0.0476 | 0.0346 | 0.0412 | 0.0279 |

**What it shows.** Sending changed rows costs well under half of what snapshots do. Freshet's order is better than
oldest-first once it has run for about a third of its target, and before that it is as bad as snapshots. Over so short a run the two nearly cancel.

**The bad start** is on an empty cluster, where nearly every row is new. In a separate run with skewed ids, 17 of the 100
hottest rows had not arrived at all after 3 s, and 3 of them not after 24 s. Oldest-first had them all by 9 s. So hot rows can wait behind
a flood of new ones. [The cause has since been fixed](a-cold-start.md); the figures here are from before, and [these](rounding-real-gradients.md) from after.

**What it does not show.** Snapshots are reckoned and not sent, and pay nothing for ids or headers. The model is weak, and
most of its weights hardly matter, while the scheduler counts them all alike. Two minutes stand for 185 days.

**What we got wrong.** Our first runs were on a machine so busy that the replay stalled and then hurried, and took up to 177 s. In the four that ended within 126 s, oldest-first
won every time, by 0.0003 to 0.0026. The example now prints how far it fell behind its pace, and warns when that is too far.
