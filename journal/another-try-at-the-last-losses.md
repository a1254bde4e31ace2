# Another try at the losses that are left

A model that wrote none of the arguments read each with its code and its test, and tried to refute it. The bar is two worlds with the same evidence, of which one is ordinary and must work. Nothing below was built. Each bug keeps its expected failure.

| bug | refutations that were tried | verdict |
|---|---|---|
| [Several imports into one table](bugs/777-first-of-several-imports.md) | Refuse the second import. That comes after the wrong answers, and stops a correct program that adds rows later. | It holds. Until the second command starts, nothing differs from an import of a whole table. |
| [Two saves into one folder](bugs/613-overlapping-saves-in-s3.md) | Compare the shards' times of birth, or their order. One save into a used folder overwrites in place too, and ranks write in any order. | It holds for files with no id or checksum of their save. Freshet does not write those files. |
| [A merge after one's own rollback](bugs/1223-merge-undoes-an-unnoted-rollback.md) | Have the clients note a comparison at each `Read`, or each batch that is marked `Rollback`. The test's program does neither. | It holds, and the journal has a real attempt. A trainer sends the same requests. |
| [A host with the last copy](bugs/host-crashes-before-its-save.md) | Save at intervals, or log only the rows that the relays have not saved. The fault takes the relays' disks too, so a host would have to log every row before it serves it. | No proof: it is a choice of cost, outside the fault model, and it has not been built. A host would write about 15 TB a day, and would have to sync before it serves. |
| [A fork from before the upgrade](bugs/1574-fork-from-before-the-upgrade.md) | See below. | The catalogs cannot tell. A safe guess exists, and costs an ordinary case. |
| [A loss that only a late host shows](bugs/1223-pushed-out-tags-hide-a-loss.md) | See below. | The argument holds for seals. It is no proof that nothing else can show the loss. |

## A fork from before the upgrade

The origin has forgotten the old catalog's hash in both worlds: one in which the returning node has a forgotten ancestor, and one in which it has a fork. The revisions are the same too.
The catalog's content is no better. A switch to a release that the origin does not list would show some forks, but a fork may differ only in which listed release is live, and so may an ancestor.
What is left is to take every such catalog for a fork. `TestAForkThatWasKnownAtTheUpgradeIsNeverTakenForAnAncestor` forbids that, since a node that was merely off for long must take the new catalog.
No new case can arise after the upgrade.

## A loss that only a late host shows

The futures may part at any version, and the lost one may be a single version long. So whoever judges a seal needs some bits for each version that it might name, and no summary of a second will do. A hash tree does not help, since the host lacks the later leaves that its proof would need.

Two designs avoid that bound, and neither has been tried:

- **Keep the window of tags whenever a relay loses its folder.** A host's lost seal came by way of a relay, which either shows the loss itself, falls silent, or has lost its folder. Only the last keeps no window today, and a silence's window goes soon after the recall. But hosts are in no register, so nothing says when such a window may go. It would move the limit from a minute to the memory that is spent on it.
- **Judge by rows.** A host that has a row at a version above the origin's version of that row has proved a loss. But the host would have to send its rows' versions up through its relay, and a row that has been written again since shows nothing.

The loss needs running origin machines to be restored from memory snapshots, a lost future of under a second, and the loss of every relay's folder that had it.
