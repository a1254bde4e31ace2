// Package fanout is the log by which a relay feeds the other nodes of its region, and the rule by which they resume it.
//
// Each relay keeps a bounded [Log] of the blocks that it has applied. A receiver is only a [Cursor] in that
// log, so one that has fallen behind is sent the same bytes as all others, and costs its relay no memory.
//
// # Positions
//
// A [Position] names the rows that one relay had at one moment. A copy holds a position if it has each of those rows
// or a newer version of it. Rows merge by version, so that stays true whatever else the copy takes in, from whomever.
// A copy knows of a few positions that it holds, its [Held], and learns of them in only two ways:
//
//   - A relay holds its own position, which moves with each change to its rows.
//   - A receiver that has all that its sender had at some moment holds all that the sender held then.
//
// Siblings feed each other, so each holds a recent position of the other, and passes that on to its hosts. And a block
// keeps the names that it had in the logs that it came through. So a host that has only ever heard from relay A
// can resume at relay B. It begins at the last position of B that it holds, and is spared every block that it has had from A:
//
//	A's log    A1    A2    A3    A4          A dies. B never got A4.
//	B's log    B1    B2    B3          B4    B1 to B3 are also named A1 to A3. B4 came from the origin.
//	host       holds A2 and B1               It resumes after B1, is spared B2, and is sent B3 and B4.
//	host       holds A4 and B2               It is sent B3, which it knows by its name and skips, and B4.
//
// No relay waits for another, and nothing depends on which of them imports, on how many there are, or on their agreeing.
//
// A position whose blocks have been freed still says in which [Epoch] its holder began to lack changes.
//
// # Names
//
// No two sets of rows may ever have the same name, even if a machine is rolled back with its memory and logs other blocks the
// second time. So a position has a hash of all changes that led to it, and names are only ever compared for equality.
// A copy has a block if it remembers one of the block's names, and an index proves nothing.
// A host that holds a position of a lost future finds it in no log, and compares, unless it also holds an earlier one.
//
// A log begins a new [Branch] when its copy starts or subscribes. A copy keeps the highest index of each
// branch, so after a rollback that is what lets a host take the new positions beside the lost ones.
//
// # What a position does not say
//
// It says nothing of dense layers, of which only the newest version is worth sending, and nothing of deletes below
// a sender's horizon. Nor does it promise that the holder can decode the next block, since it may have newer bases.
// Package feed sees to all three.
//
// Nothing here locks, reads a clock or touches a socket. The stories in testdata show the rule at work.
package fanout
