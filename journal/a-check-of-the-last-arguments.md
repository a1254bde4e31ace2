# A check of the arguments about freezes, imports and checkpoints

A model that wrote none of them read the arguments and the changed tests between ef9f990e and e45e9520. It also fixed [bug 750](bugs/750-ready-while-a-jump-refuses.md).
The bar for an argument is two worlds with the same evidence, of which one is ordinary and must work.

## Arguments

| argument | verdict |
|---|---|
| A freeze of the nodes and the caller, or a caller with no clock or a new one with a slow clock | It holds. The other world is any healthy run. |
| NTP steps the nodes' clocks after the thaw | **A choice, and no impossibility.** The other world is a wrong step with no freeze, which the guarantees let hosts serve through. But that is a fault, and no ordinary run. Where the origin's and the region's clocks have both gained, hosts could refuse, at the price of an outage everywhere for one backlog after a bad NTP server. 7e97faa2 had a form of that. It had no expected failure, and the README left it out. It has both now. |
| Most clocks of the origin or region were fast by the length of the freeze | A choice too, but it takes a second fault of a matching size. It has no test. |
| Imports in turn | It holds. The other world is every import of one set of files. |
| Overlapping saves | It holds. One save into a used folder leaves the same bytes and times. |
| A plain `Publish` without `lifetime_ms` | It holds, as before. |
| Which run saved a checkpoint | It holds for files of tensors alone, and for any that was saved with no mirror, as in the expected failure. **It does not cover `torch.save` of a `state_dict` under a mirror,** whose `_metadata` could name the run. That evidence is missing only because Freshet writes none. It is not built. |
| An untrained checkpoint with which the run began | It holds. A restart from the run's oldest checkpoint must work. |
| A seed or a checkpoint that was read by `copy_` | It holds while `copy_` is a supported way to load, and the argument says so. The case of unheard steps has no expected failure. |
| Noise | No argument was added. That case was fixed. |

## Tests and checkers

| change | verdict |
|---|---|
| The simulation's `lookupClock` | **Weaker; restored.** It held a doubt against every partition, while a real lookup drops it for a newer proof. So the simulation refused, and left unchecked, answers that a host gives. `clockForRow` now follows the host. |
| `run_rank.py` turns off the check of options | **Weaker; restored.** No sharded restart met the real check any more. Those of `torchrec_restarts.py` do again. |
| The lab takes a rollback's versions from `List` | Stricter. It compares `List` with `Lookup` too, and settles at an earlier time. |
| The audit's `mayBeRaised` | Stricter. It accepts a subset of what it did. |
| `audit/lifecycle` | Stricter, since a cut back to a moment with no receipt must now be refused. One corner is looser: after an export with no items is imported into a release that was once dropped and is not whole, a later command may ask or not. |
| P146 | The promise is weaker, as the product is: a fast caller is refused while the region is behind. The manual and the changelog say so. No checker changed. |
| The ledger's `takePoint` | As strict. It gives a point the tag that the origin gives it. |
| `e2e/stored_test.go` | Stricter. It resumes in two steps. Its sleep can only make it less sensitive, and cannot fail it. |
