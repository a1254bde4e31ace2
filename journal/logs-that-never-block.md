# Logs that never block

**The problem.** When the reader of the nodes' logs went away, the next line killed each node by SIGPIPE. One restart made all six other nodes log, and so ended them.
A reader that only stalls is worse, since a node logs under its locks: with a full pipe, a restarted node never became ready.

| option | verdict |
|---|---|
| Handle SIGPIPE, and nothing else | It mends the reader that has gone, and not the one that stalls. |
| Make standard error non-blocking | The flag belongs to the open pipe, so it would change the shell's and the siblings' output too. Half a line can also get through. |
| Queue every line | A crash loses the last lines, which are those that explain it. |
| **Queue every line, and wait up to 2 ms for one that finds the queue empty** | Chosen. A healthy reader has each line before the node goes on, and a stalled one costs 2 ms once. |

The queue holds 1 MiB. Later lines are dropped, and a line at their place says how many. Go's standard logger and gRPC's go through the same queue.
A node that stops waits 2 s for the queue. One that has failed exits after 4 s even if it cannot print why, so that its supervisor restarts it.

The runtime writes a panic straight to standard error, where it hung behind a stalled reader until [bug 1286](bugs/1286-restart-loop-uses-up-descriptors.md) was fixed.

`TestNodesOutliveTheReaderOfTheirLogs` has both kinds of reader. Without the queue it timed out.
