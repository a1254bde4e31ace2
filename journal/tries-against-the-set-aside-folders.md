# Tries against the set-aside folders

A model that had not written [the fix of bug 1930](bugs/1930-a-folder-mixes-two-losses.md) tried it on the real programs, with two relays and a host.

| try | result |
|---|---|
| One restore of 16 groups, with lost writes and deletes. | One whole folder on each node. The manual's steps brought back every row and delete. |
| The same backup twice, with an import in between. | One folder for each loss, and every row. |
| The same backup twice, with idle groups in between. | [Bug 1935](bugs/1935-one-loss-fills-all-eight-folders.md), now fixed. |
| Five losses of one group each, on nine origin nodes. Relays were killed during rescues, and the host restarted in between. | The host had one folder for each loss, also when a group first lost rows after others had. It served every row each time. |
| Ten restores with such restarts, and the host's folders left in place. | At the ninth the host waited, and status said why. It kept its rows through a clean restart. Once its folders were renamed it set them aside and followed. The 207 rows of their salvage matched the origin's. |

The last two ran with the fix of bug 1935, and each ran once. The script of bug 1930 still passes with that fix.
We had meant the ten restores to lose one group each, by writing to only one. But idle groups were mostly set aside too, so we then restored only some nodes.

The two cases that the fix left open now have expected failures and [a known issue](../docs/known-issues.md#two-losses-in-one-folder).
They are unit tests, and we did not bring either case about on the real programs.

**Changed tests.** The fix removed none, and only gave `Quarantine`'s callers a new argument. We moved the body of its test into a helper, with the same assertion.

**Leads.** We did not try a relay whose eight folders hold real losses, a host that is killed while it waits for room, or a region that is cut off through several overrides.
Idle groups in different eras can still spread one loss over several folders, by our reading of the code.
