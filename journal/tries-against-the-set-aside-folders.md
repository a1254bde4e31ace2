# Tries against the set-aside folders

A model that had not written [the fix of bug 1930](bugs/1930-a-folder-mixes-two-losses.md) tried it on the real programs, with two relays and a host.

| try | result |
|---|---|
| One restore of 16 groups, with lost writes and deletes. | One whole folder on each node. The manual's steps brought back every row and delete. |
| The same backup twice, with an import in between. | One folder for each loss, and every row. |
| The same backup twice, with idle groups in between. | [Bug 1935](bugs/1935-one-loss-fills-all-eight-folders.md), now fixed. |

The two cases that the fix left open now have expected failures and [a known issue](../docs/known-issues.md#two-losses-in-one-folder).
