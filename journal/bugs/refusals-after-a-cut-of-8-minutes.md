# Hosts refuse just after a cut of 8 minutes

**Open.** `cut8 --size 32MB --speed 15 --regions 1` passed once, at `2a37d744`, and was not run again until the runs below. Each had four cores.

All hosts serve through the cut. About two minutes after the link comes back, half of them refuse, and within three more minutes all are ready. No run served a row past the bound.

| product | rows refused, by seed |
|---|---|
| `56176f34` | 6,676; 3,374; 10,736 |
| the same, with an eighth of the link for hot rows in a hurry, as before `434e0713` | 3,549; 12,541; 11,356 |
| the same, with full turns behind a long backlog | 5,854; 1,382; 3,034 |
| `09d9d624` | 1,511 |

Both guesses were wrong. A hurry is only for a restarted host, and the fault is older than the smaller turns.
The cause was not traced. The margin may cover the cut itself, but not the time that the link then needs for the rows that fell due during it.
