# Slack among many senders

**The problem.** In [the first run at 23 million rows a second](the-full-rate.md), `auto` planned to fill 87 to 94% of each link, and expected no row to wait. The links were 72% used, and yet a quarter of all rows went through a backlog.
Thirty seconds into the run, one origin node had 800,000 rows waiting for each region. Rounding made an error of 54e-6, and waiting made 20 times as much.

A backlog is dear. All three members of a group record each row for each region, and the leader codes it for each. That was about a third of the origin's profile.
A node may send only its own share of a link. So at a planned load of 0.9, each second for which it is held up leaves it in that state for nine.

The model allows for a link's room to be uncertain by about 4%. That figure came from clusters of three nodes. Among 128, some share is always stranded on a node that is slow or is handing a group over.
And the node that decides had measured only 9 of 384 groups.

## Options

| option | |
|---|---|
| Lower the room while the deciding node's rows wait for every region | Not built. It would follow the truth, but from one node's three groups. It would also coarsen the grid after every start, and after a cut of a cluster's only region, and cold rows stay on a coarse grid |
| Let nodes borrow each other's unused share | Not built. Only dense layers borrow today. It would win back the stranded share at no cost in error, and is the better cure. But promise 3 rests on that code, and there was no time to prove a change to it |
| **Let the doubt grow with the number of origin nodes** | Chosen. Clusters of up to six nodes are unchanged |

In the controller's simulated world, whose link never stalls and so shows only the price:

| origin nodes | link used | `total_error` ×1e-6 |
|---|---|---|
| 3 | 90% | 1.7 |
| 24 | 85% | 2.6 |
| 60 | 79% | 3.9 |
| 128 | 72% | 5.5 |

The cube root in the code is fitted to one measurement, the 72%. It is no law.

## What the next run showed

The real controller went further than the simulated one: it planned 55 to 58% of the link, and used 53%. Rows in shared blocks rose from 74 to 88%, and the error of rounding from 54e-6 to 189e-6.
**Staleness did not fall,** since rows were then waiting for their publishes, on worse machines and behind another bug. So the price is measured, and the gain only in part. We kept it because rounding was still an eighth of the error.
With 28 origin nodes it should cost about half as much error again, and no run has shown that it pays there. Take it out once nodes can borrow each other's shares.

## A finer grid under overload

Late in that run, the grid became two to three times finer while the origin was taking only 17 of 23 million rows a second. The controller refuses finer grids while any node holds its trainers back, but none did.
A few groups were committing slowly, the trainers' queues had filled behind them, and so the other nodes saw less load. A node whose publishes wait for over a second now counts as holding trainers back.
