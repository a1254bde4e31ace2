# A relay is a host that also imports

**The problem.** At 3 TB each region needed 24 large machines that held rows and answered nothing. Two of each shard's hosts now do that job.

| question | options | chosen |
|---|---|---|
| Which hosts are relays? | Elected among a shard's hosts; or listed in the file, each with a `shard` | Listed. Relays dial across sites, hold certificates that may plant rows, and divide a budget. Electing them would give every host those rights. |
| Which relay imports a partition? | The old arithmetic on partition numbers; or turns within the shard, one Raft group after another | Turns. With 2 groups the old arithmetic gives both partitions of some shards to one relay. |
| How does one relay list every host? | Hosts report to all 48 relays; relays gossip their lists; or a relay asks the others when it is asked | The last. It costs nothing while nobody asks. Our clients ask every relay anyway, with `only_own_hosts`, or each refresh would carry 48 times 500 hosts. |
| Whom does a relay dial? | Every relay of its own and linked regions, as before; or those that share a partition | Those that share one: 96 connections on a link between regions, and not 2,304. |
| Which certificates pass for a host? | Those of relays that serve; or of all relays | All. A relay can already lie to its whole region, and `serve` can then change without a new certificate. |

**What we guessed wrong.**

- *Clients would work as they were.* Readers did, but `DialHost` insists on a node that describes itself as a host. Clients already name the role that they
  expect in each call's authority, so a relay that serves answers `Describe` as whichever it is called.
- *A relay's own hosts tell it whether its partitions are served.* With no plain hosts, a relay that was catching up would have raised `FreshetRowsUnserved` beside a healthy sibling. The gauge now asks the others first.
- *The number of partitions would not matter.* A relay's share is the same on every link, so in a mesh it should forward equally many partitions on each. With 24 partitions, 4 relays and 4 regions that is one and a half.
  At a budget of 0.25 the mean was 89 s and rising, against 51 s with 48 partitions, and 46 s with dedicated relays (one run each). A share for each link would cure that,
  but would rest on the budgets in each node's file, which may differ. [Subleases](a-mesh-after-a-cut.md#shares-that-do-not-divide) cured it without them.

**A restarted relay is slow to answer.** It may have served rows that no other node of its region has, so it waits for its frontier to pass its start: 10 minutes on a full link.
A mark left by a clean stop proves nothing, since an old disk has one too. So a relay that serves [hurries](hurrying-a-frontier.md) through its sibling. On direct links new relays were then ready after
3 to 6 minutes. In a mesh it is still 10, since a request from one region is not passed on by another.
