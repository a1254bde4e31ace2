# Pacing bulk work

## The problem

An import's rows share a frontier with the live rows. One that took the link longer than the bound made every host refuse every lookup, of every table:
from minute 15 on, for an import of the whole model at the reference budget. `--rate` at 75% of the budget still stopped a region, since it ignored what training uses. A mirror's first publish had no limit at all.

## Where to hold the rows

| option | for | against |
|---|---|---|
| The origin holds requests that are marked `bulk` | No client changes. | A writer's requests are ordered, so a held one blocks its live rows. Requests expire, streams time out after 10 s, and held ones take memory. One request may be minutes of a thin link. Each leader needs its part of one allowance. |
| The origin refuses them, and clients retry | Little state. | The same ordering and sizes, and the rows are sent many times. |
| **The loader asks first, and then publishes as usual** | The publish path does not change. A grant can be one row. One node sees all loads, so status can list them. | A program that does not ask is not paced. The leader of group 0 must be in reach. |

Only the last was built.

## What to go by

| signal | verdict |
|---|---|
| The frontier's age alone | A full link serves deadlines as late as is safe, so the age is high with no load at all. And it shows a load only minutes later. |
| Backlog over the link's rate | It says the most, but in a mesh it is spread over the relays, and a row's coded size is only a guess until it is sent. |
| **The age, plus the bulk bytes that the frontier has not passed, over the link's rate** | It is a window that the frontier acknowledges. It needs only the relays' reports. It counts some delay twice, and so stays below the limit. |

The rate is the budget of the origin's link, or what the region's links carry together if that is more. Once rows have waited for 10 s it is only what they carry, so a link that is narrower than its budget counts as it is.

## Wrong guesses

- **That a new leader of group 0 could start with an empty window.** In the unit test's fluid link, a change after 4 minutes put the region 16m23s behind. A leader that meets a load in progress now takes the window to be full, which costs one wait for the rows in flight.
- **That the window alone would be enough.** A full link leaves cold rows until their deadline, so the age stayed at 9m40s with a backlog of only five minutes. In the lab the import settled at 0.14% of the model a minute, which is 12 hours.
  So where every partition's sender reports its backlog, a load may also fill that up to five sixths of the limit. It then went at 0.4% a minute. The window still holds whenever a report is missing.
- **That a link gives rows 80% of its bytes.** At 1 Mbit/s with a target of 7 s, pings and reports take much more than a fifth. A mirror's first window then passed the bound before any feedback came, and the PyTorch test failed.
  The window is now at most half of the limit. That still fills a link, and a link at half the assumed rate stays within 12 minutes.

## Choices at the edges

- A region that is cut off counts until its last reported age, plus the silence, passes the bound. One that comes back counts again, or a load at the other regions' pace could keep it from ever catching up.
- So a region that training alone keeps past the limit stops all loads. Status names it, and `--unpaced` goes on regardless.
- A region of a mesh that the origin cannot hear counts as cut off, even if its neighbours feed it.
- A load that begins in an empty cluster is not paced. Its hosts could only answer "not found", and the rows arrive no later.
- A mirror holds back only batches of rows that have not moved. They go in the same rounds as trained rows, which may therefore wait for one round: at most 64 Mi weights.

## Runs

All are `--size 16MB --speed 30 --regions 1 --shards 1 --partitions 6`, two at a time on three cores that were 86 to 94% busy. Before the import the live mean was 27 s. No row failed, and no promise was broken.

| scenario | feeds | in every region after | live mean meanwhile | stalest row | longest switch |
|---|---|---|---|---|---|
| `bulk` | before the margin for a cut | 3h25m | 70 s | 825 s | |
| `retrain` | the same | 3h33m | 77 s | 798 s | 2.3 real s |
| `bulk` | 9d5353a5 | 3h06m | 69 s | 815 s | |
| `retrain` | 9d5353a5 | 3h12m | 71 s | 823 s | 2.3 real s |

A run with four regions on those cores was void.

`retrain` later got a second trainer and record, so that the trainer moves over and a row of the wrong release counts as never published. These runs had the same flags, and cores that were 90 to 94% busy. Again no row failed, and no promise was broken.

| loading | in every region after | live mean meanwhile | stalest row | longest switch | requests that followed the switches |
|---|---|---|---|---|---|
| all that can be spared | 3h11m | 73 s | 814 s | 2.3 real s | 3,444 |
| `share: 0.1` | 7h19m | 45 s | 710 s | 2.3 real s | 1,653 |
| all that can be spared, with `auto` | 1h26m | 32 s | 636 s | 2.3 real s | 9,532 |

## A mirror's load never ended

A mirror never told the origin that its first load was over, so status showed its last progress until the load was forgotten. It now says so after the round that had all rows.
It must begin again before any later paced batch: a load that the pacer does not know, and that asks for rows, is taken for one from under another leader, and waits out a whole window.

## A load that began as a region became ready was not paced

`test_paced_first_publish.py` failed once, with a host at its bound. The suspects were smaller turns on connections, and pacing for each model. Both were wrong.
We logged what the pacer saw in 24 runs. In 23 the region's age peaked at 3.3 to 4.4 s, of a bound of 10. In one the pacer saw no region at all, and granted the whole load at once.
Every host was ready, but the relays' reports, which are up to three seconds old at the origin, counted none yet. A load that asked at once met that in 4 of 40 new clusters.

| option | verdict |
|---|---|
| Ask the relays afresh when a load begins | A new message, and a wait for a region that is cut off |
| Let every connected region pace loads | A region that fills from empty disks would hold loads up for 44 minutes. It misses a relay that has not reported yet |
| **A region that seems out of service paces a load's first 5 s** | Chosen. By then a report from after the load's start has come. Meanwhile the load gets a minute of the link, and twice its rate |
