# Rescues: no restore, override or salvage destroys a row that still exists

Bugs 14 to 33 share one root. After a restore or an override a group has two *histories*: logs that agree up to a *fork*, and differ after it.
Raft cannot see that, because it uses term numbers again. So one history overwrote the other, or passed for it.
The design is to notice every fork, stop, let the operator say which history stands, and then merge the other into it.

## 1. A member counts only once it has proved its log

- Each term begins with an entry that has a random id. A member keeps, for every term, its number, its first index and that id, in its checkpoints too.
- Its questions and answers carry those of its terms from its last committed entry on. The other node says whether its own log has that committed
  entry, and whether one term number stands for two different terms.
- A member **takes no entry, heartbeat or snapshot from a leader** until that leader, in that term, has said yes to the first and no to the second. No answer is a no.
- Two members **differ** if neither holds the other's committed entries, if their terms clash, or if a leader of a term at least as late lacks the member's.
  They exchange no Raft message and no roster, and count as absent for each other. A member that has restarted then keeps its data, stays out, and says so.
- A term that follows a restart of its voters says so. A member whose uncommitted entries such a term lacks [was on another folder](bugs/newer-by-one-publish.md), and is set aside.
- A file of the log is sealed once the next exists. So a log that has lost its newest file is damaged, and not just short.

## 2. Nothing that may be the last copy is overwritten

- **A member that an override has left out** applies its log, less what [an election has made void](bugs/fenced-tail-comes-back.md), and saves its rows in a folder `aside-*` beside it, in the format of a relay's. Only then does it rejoin.
  Status names that folder, and `salvage` reads it. The node merges it into the group as an import would (see 6), with its deletes, and removes it
  only once every change in it is in the group or was written over since. The same goes for a checkpoint whose log is damaged. A log that no checkpoint leads up to is [set aside as a guess](bugs/log-of-a-damaged-member.md), which goes once the group proves to have that log, and of which only what is sure is merged. A member that is outvoted keeps its rows too, and merges none.
  So that "written since" shows, a row's first write after an override always takes a version, even with the bytes that it has.
- **A relay or host** writes a partition to a folder `set-aside-N` before it follows an override that has lost some of its rows. That holds for a region that was cut off too.
  A connected relay that is ahead makes the override refuse until it has done so. No flag skips that: to drop the rows, delete the folder.
  Rows are not signed, so only the operator's import takes them from a relay or host.

## 3. An override asks first and acts second

1. The command asks every origin node what it would do, and tells each which others have answered. Nothing changes.
2. A node says "wait" while any of those is loading, has not answered it, or has had too little time to elect a leader. It says "nothing to do" while any follows a leader.
3. Of the rest, one is chosen: the member that differs from the fewest others, and then the one with the newest log. But a history that [an earlier override gave up](bugs/second-override-reverses-the-first.md) comes last. Only that node is told to act. It checks again first.
4. In **one write** to its log it begins a new *era* of the roster, in which it is the only voter, and logs the override's entry. That entry stamps every row again and fences every writer.
   A member that is up, and whose committed log it holds, stays as a learner. All other ids leave the roster for good.

So the command can be interrupted and run again. The lone voter acknowledges nothing and feeds nobody until a second has caught up.
A member whose group is working ignores such an era, and its leader answers with a later one, to which the lone node gives way.

Where a group has a leader, the same command logs the override's entry if a region is ahead or a member differs, and begins an era without that member.
But the leader of a history that an earlier override gave up [stops leading instead](bugs/given-up-history-has-a-leader.md), once a member of the later one is back.
An override gives up only what was written before it: a history that has [taken publishes since](bugs/override-goes-back-to-an-unused-backup.md) is outranked only by the operator's choice.

## 4. An origin remembers a copy that is ahead of it

A *claim* is a term's id and a version that it issued. Each relay sends its claims to every origin node, and a group logs each relay whose claim it lacks.
It feeds nothing to the region of such a witness. Once the loss is sure it acknowledges no publish and feeds nobody. Only an override clears that.
The loss is sure if any relay shows a [*seal*](bugs/stolen-relay-makes-a-witness.md), which is a claim under the group's own MAC, or if two that cannot be repeating a lie say so.
A group whose members have all restarted [first waits for the word of any one region](bugs/restored-origin-waited-by-the-clock.md), or of [one relay that was in touch](bugs/each-region-lacks-a-relay.md), if there are several regions.
If its folders [show that they are copies](bugs/only-witness-out-of-reach.md), it waits for every relay, or for an override.
A relay's or host's folder keeps its own newest claim. A restarted copy refuses until it has reached that, and those of its neighbours.
No host's word, and no single relay's, stops publishes or another region.

## 5. The catalog follows the history

Each catalog names those that it descends from, and is signed by the origin. A region hands a lost one back, and group 0 records one that descends from both:
with the origin's bound and shapes, and the region's real relays.

## 6. A salvage merges, and its import overwrites nothing newer

`salvage` merges its folders by version. The import deletes nothing. The leader finds the fork of the two histories, and takes a row only if it changed after the fork
and the origin has not written it since. Where it cannot tell, it keeps its own and says so.
A row that an earlier rescue brought back is [compared by the version that it had](bugs/second-salvage.md) in the lost history.
A row that an earlier copy [had deleted and forgotten](bugs/forgotten-delete-between-salvages.md) does not come back with an older one.
Lost deletes are judged in the same way, and [made again](bugs/lost-delete-is-not-made-again.md) only by a step of their own, `freshet redelete`.
It cannot tell after [an import](bugs/merge-undoes-a-rollback.md), or after [a fence with no override](bugs/fenced-tail-after-a-loss-of-power.md).
A folder that was set aside says which of its rows may never have been committed. Those stay in doubt [through a later override, and in a salvage](bugs/fenced-tail-after-an-override.md).

## The operator's procedure

| status says | do |
|---|---|
| no leader, and members are gone for good | `freshet override --accept-data-loss` |
| a member differs | Restart the nodes on the folders that should stand. Or override: the members that agree stand, and the other's rows are merged. |
| a region is ahead | Restart the origin on its newer folders. Or override, then `freshet salvage` the `set-aside-*` folders, and `freshet import` and `freshet redelete` that. |

## What no design can do

If every copy that knew of a publish is gone or out of reach, nothing shows that it was lost. A region that returns after an override sets its rows aside.
Terms from before the upgrade to this release have no id on record, and are compared by number.

## Since then

The merging in 2 and 6, and the choice of a history in 3, are gone: see [no-guess-between-histories.md](no-guess-between-histories.md).
