# Bugs found by the lab

Each scenario ran on a machine of 8 cores, at the reference budget, with 128 MB unless said otherwise.
No run broke one of the four promises. All of these cost availability or space.

## In Freshet

**A cold member won elections.** In `disk-faults`, 8 hosts that no fault touched were not ready for 7 minutes.
The logs showed a member that had restarted 8 minutes before taking two groups, because its seat came first, while
a warm one stood by. It had no bases, and its whole backlog was due at once. Now warm members campaign first
(b3f57a0). That was not enough: 4 hosts still dropped out, since the faults came faster than members grew warm.
And when all three restarted, in `origin-faults`, 38% of rows were late. So checkpoints and snapshots now carry the
feeds' backlogs and bases (7e97ca1).

| `late_share` | at first | warm members first | backlogs kept |
|---|---|---|---|
| `disk-faults` | 0.13 | 0.0075 | 0 |
| `origin-faults` | 0.38 | not run | 0.0006 |

**A comparison could begin again for ever.** In `shared-egress-storm`, Europe recovered in 7 minutes, and then two
hosts in Asia refused for 30. When two replies arrived between a sender's turns, its next question listed ranges out
of order, and it rejected the answer to that as malformed (fixed in 9b7da9a). The logs of scenarios that had *passed*
held thousands of these restarts: a session that can always begin again hides its own errors. Read the warnings.
With the fix the scenario passes, and its logs have none.

**An idle trainer's last tombstones stayed.** `tombstones` ended with 287 of 29,435. The first guess was that the origin
rested too long between checkpoints. But 287 is three seconds of deletes, and three seconds is the spacing of
marks: with no new version the last mark is renewed, so it never grows old (287a020). The simulation had
gone on publishing empty versions. Now it does both.

**`long-cut` missed its limit on memory, at 32 MB.** Through a cut of six hours the origin's memory does level off: the mean
node had 133 MB after one hour, 141 after two and 146 after five and a half. But the largest grew by 2.26 times the 32 MB
model, and the scenario expects at most 2. That limit was an estimate made before any run, and has not been moved.
Part of the growth is fixed in size. At the scenario's own 128 MB, on a machine that can keep up, it is 1.46, and the run passes.

## In the lab

**A starved sampler made up a breach.** At a load of 60 on 32 cores, the counters went unread for 267 ms, and
`budget_peak` was estimated at 1.013. The reader is now a process of its own, with real-time priority. On a machine
with nothing else to do, the longest gap of a run is 11 to 14 ms. On one with a load of 100 it was still 131 ms.

**The trainer could collapse, which flattered the links.** With several tables and 32 publishes in flight, each new call
carried a row or two, and it never caught up: 31% of rows were published, and the links were half idle.
The check for too little traffic failed that run. An earlier `chaos` had passed with the same bug, and was run again (6e08a31).

**Two scenarios were too large for their speed.** At 128 MB the trainer fell 220 real seconds behind in `starvation`, and 23
in `long-cut`. The lab fails such a run. Both were cut to 32 MB, with the same faults and limits. A review did not accept that for `long-cut`,
whose void run had also lost five bystander hosts. It has its 128 MB back, and on 28 cores it loses none.

## A clock set back closed a host's connections

`tangle` failed on both topologies, with one bystander that had missed one probe and logged nothing. Hosts had just been given gRPC's keepalive, to drop clients that stop reading.
That compares readings of the wall clock. After the clock is set back it sees no activity, whatever arrives, and closes every connection 30 s later.
The same code had passed `tangle` twice before, since a probe has to be in flight at that moment. A deadline on each write now does the job, on the monotonic clock.
It does not drop a client that reads its socket and only withholds HTTP/2 credit; such answers are freed at their calls' deadlines.

## A slow checkpoint kept tombstones

On cores that were 95% busy, `tombstones` ended with 6,220 left. A tombstone goes only once a checkpoint covers it, and an idle origin node rested a hundred times as long as its last round had taken.
We ran it again and watched the files: the last rounds took 2.1 to 2.7 s, none followed, and 1,209 were left. The scenario waits for 180 s.
At full size a round takes minutes, so the rest would have been hours. It is now at most three targets, as on relays and hosts, and on equally busy cores none was left.
