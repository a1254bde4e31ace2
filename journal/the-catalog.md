# The origin records each table's shape

## The problem

A table's identity is a hash of its name, with its format and dimension. Hosts learned the three from whichever relay answered, and the relay read them
from its file. With `dimension` changed in that file, a host looked for rows under an identity that nobody had published, and said "not found" with a
fresh version. The audit found nothing, because every copy was right. Only the question was wrong.

Two more lines had the same flaw. With `bound: off` in one relay's file, a host that joined through it never refused. With the relays in another order,
a restarted host could wait to be level with the wrong two, which is what keeps it from going backward. All three are now the *catalog*.

## Who decides

| option | why not |
|---|---|
| Nodes compare a hash of their files, and refuse each other | Adding a table would cut links until every file was edited, and the same slip in all files would pass. |
| Each group records what its leader's file says | Two leaders could record different shapes for one name. |
| Group 0 records what its leader's file says | A slip in one file would take a name for good, or switch off the bound. |
| **Group 0 records what more than half of the files say** | Chosen. It costs a poll among the origin nodes, once a second. |

With five origin nodes, a group's leader may have no seat in group 0. So each group logs a copy, and takes no rows of a table before that. Then a node
that has rows always has their table, from the same log. Entries are merged, and the first shape of a name stands, so a repeated or late proposal does no harm.

A node whose file differs follows the log and says so. Refusing to start was the alternative. But a node learns the catalog only after it has
started, and a bad file that was spread to every node would then stop a cluster that can answer correctly.

## How it travels

Drops travel in each session's `Start`, and a new one ends every session. Doing the same would make each new table cost a comparison on every feed, and
send the catalog once for each partition. It goes once for each connection instead, in the frame's header. It is attached after the frame's rows have been read, and
taken in before they are applied, so no receiver's frontier passes a row of a table that it does not know.

Hosts do not save it, since they are not ready before they hear from a relay. Relays do, only so that readers can find hosts while the origin is out of reach.

## What we got wrong

- We first had a group feed nobody until it had a catalog. In a rolling upgrade the first new node has nobody to agree with, so its groups would have stood still until the second was upgraded.
  Now a node that has no catalog, and sees an older release among the origin nodes, goes by its file.
- We meant to refuse a file that contradicts the rows of an upgraded cluster. But the rows carry their shape, so the origin records that, and the file is reported like any other.
- A running node refused every change to a table's line, so a node that had started from a wrong file would have refused the right one. It now guards only the lines that match the catalog.

## Since then

Catalogs are no longer merged, and hosts save theirs: see [bug 25](bugs/25-lost-catalog.md) and [bug 55](bugs/55-forged-catalog.md).
