# Slow machines among many

**The problem.** The first run on separate machines (`b792c92d`, `lab/machine/three-million.yaml`) had 24 origin nodes of 8 virtual cores, 144 groups and 64 trainers. It held 3.08 million rows a second.
But five machines lost 25 to 50% of their time to their hosts, the publish p99 was 4.6 s before any fault, and 127 publishes passed their 10 s deadline after a leader lost power.
These causes were read from the nodes' logs and metrics, and from the trainers' calls. None was reproduced on one machine.

| what the records show | cause | change |
|---|---|---|
| Publishes took 5 s from the moment that `origin-9` took its groups back. The node answered each within 1 s of taking it, and its machine was a third idle | Most likely [the ceiling on the window](an-origin-that-does-not-collapse.md#feeds-first). A new leader's feeds are behind for a while. Its 1,850 answers a second are what 1 MB in flight allows | The node throttles only if its cores are full, and not just after it has gained a group |
| 21 verdicts of sickness, and only 6 groups shed | Every virtual machine waits a little for cores, so all counted as overloaded, and one had to be 7 times as slow to shed. Waits under 150 ms led to a verdict and to no shedding | That limit holds only where the others' cores are full, and then for verdicts too. A node also sheds one group a second while a verdict is building up |
| Three nodes were sick again 3 to 7 s after they had recovered | A trial with one group says little of six | A node that was slow takes its groups back one at a time, 3 s apart, as it does those that it has shed |
| `origin-5` came to lead over a dozen groups, where most led 6 | An heir was chosen by its machine's speed alone | By its speed and by the rows that it leads and follows |
| Nine leaders stepped down, and most of those groups stopped for a second | All three members were unfit. When one recovered, the leader had been unfit for over 2.5 s, and stepped down before it had tried a handover | The 2.5 s count from when there is a fit voter |

The election after the loss of power took 1 s. Publishes then took about 2 s for 15 s, which fits heirs that were throttled or full.

The next run on separate machines (`042093c9`) had these changes among others. A loss of power stalled publishes for 1.5 s, and the p99 was 290 ms, but 3 s on one trainers' machine that lost 37% of its time.

## What is left

- Even between these events, each second's slowest batch took 200 to 450 ms, since a batch waits for the slowest of 144 groups. A p99 of 250 ms needs steadier machines, or fewer groups on the slow ones.
- A lane has at most 32 parts in flight. These trainers publish 50 times a second, so a lane falls behind once its round trip is over 0.64 s, and catches up slowly. Merging a lane's waiting parts would cure that.
- A group whose three seats are all on slow machines has nowhere to go. Seats do not move for slowness.
- The heir of a dead leader is whoever wins the election, whatever it leads already.
