# One loss could fill all eight `set-aside-N` folders, and stall the override

**Fixed.** A model that [tested the fix of bug 1930](../tries-against-the-set-aside-folders.md) found it on the real programs. That fix had caused it.

**How it showed.** A cluster was restored, overridden and reopened, and then restored from the same backup again before its groups had taken any write.
Each relay spread that one loss over three folders with three origin nodes, both with 16 groups and with 64. With 12 origin nodes, `freshet override` went through for eight groups, and the other four stayed halted.
The program from before that fix used one folder in both sizes of cluster. So did the faulty one if rows were imported between the restores. No row was lost.

**Cause.** Each leader gives its groups' override a version of its own, so one command leaves as many times as there are leaders. An idle group's highest version is that of its override.
The next leader's override then lay between two groups' rows, and passed for the end of a loss.

**Fix.** An override does not count as later than a state if it begins the era that the state is in already, and is at most a minute later (`isAfter` in `storage/checkpoint/losses.go`).
An override that ends the state's own era always counts.

| option | why not |
|---|---|
| Ignore every override that begins the state's era, however late. | Groups count their own eras, so it may be of a real later loss. |
| Ignore every override within a minute. | A quick recovery would mix two losses again. |

**What is left.** Idle groups still get separate folders if their overrides were over a minute apart, or began different eras. That loses nothing: rename the folders, and salvage them together.

**Test.** Two new cases of `TestAFolderHoldsTheRowsOfOneLoss`. The one with idle groups was seen to fail without the fix. The other guards against the first option above.
