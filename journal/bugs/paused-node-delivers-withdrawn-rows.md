# A paused node delivered the rows of a mirror that had been left

**Found by.** A tester of the clients, who attacked the fix for [bug 2](02-left-mirror-overwrites.md).

**How it showed.** A request of a mirror was held on its way, as in the socket of a paused origin node. Its stream ended, and the
mirror was left without a warning. Another writer published the row. Then the request was delivered, and the old weights won.

**Cause.** A withdrawn part was forgotten once its stream had ended. But the end of a stream takes nothing back: a node that
wakes passes the request on to the new leader.

**Fix.** A lane remembers which parts it has ever sent. When such a part of a mirror is withdrawn or times out, a request with
its sequence and no rows takes its place. The origin takes only one request for each sequence, so after any answer to that the
part has landed or never will. Leaving waits up to 10 s for those answers, and warns if some are missing.

**Tests.** `test_a_row_that_a_paused_node_holds_is_cancelled`, `test_a_mirror_warns_of_a_row_that_it_could_not_cancel`.

**Cost.** An empty entry in the log for each cancelled part. Leaving by an error now waits for an election, if there is one.
If the origin cannot be reached for all of the 10 s, [an expiry takes over](sent-row-lands-late.md).
