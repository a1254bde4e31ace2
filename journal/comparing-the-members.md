# Comparing the origin's members

The audit compared relays and hosts with the leader, and nothing compared the leader with anything.
A member that loaded wrong rows under good checksums could lead, and "mend" every region with them.

## Options

| | for | against |
|---|---|---|
| Compare checkpoint files | no new entries | They are fuzzy and cut at different points, so equal members have different files. |
| Run the feed's audit between members | exists, and mends single rows | It trusts its sender, which is the question. |
| A running hash, kept at each write | always current | It costs every write, and a hash of what was written says nothing of what is now in memory. |
| **Digest ranges through the log** | exact, with no lock or snapshot held between steps | A pass over all rows on every member. |

Only the last was built. One entry begins a round, and each further entry says only "next range", so lost or
repeated steps do no harm. A range of 4 MiB takes 2.7 ms (`BenchmarkDigest`, 256-byte rows, a loaded machine), and
there is one step in 50 ms. That is at most 80 MiB a second for a group: by arithmetic, 100 GB take 20 to 40 minutes.

The sums ride on the answers that members already exchange, and each member judges only itself. An outvoted one
takes the path of a damaged disk, so there is no new way to mend. That sends a whole snapshot for one wrong row,
inside the training site.

## What it had to get right

- **A checkpoint is ahead of its place in the log.** A member that is replaying would differ for no fault. It sits
  out until its first confirmation. The simulation now fails on any verdict against a member that nobody forged:
  none in 1,000 seeds, with 4,290 snapshots loaded.
- **An hour is too long to wait.** Wrong rows come in with a checkpoint, and the first seat takes back the lead in
  seconds. So every load calls for a round. Such a member can still lead until that round ends; if it is then
  outvoted, the regions are audited.
- **The first version could destroy the only right copy.** A member refilled from the wrong one agreed with it, and
  the two outvoted the third. Now a member remembers whose snapshot it loaded, in its checkpoint too, and those two
  are no majority until a third has agreed. `TestAMemberThatCopiedWrongRowsIsNoSecondWitness` failed before that.

The writers and their receipts [are digested too](bugs/writers-not-compared.md).
