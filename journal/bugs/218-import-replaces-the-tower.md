# An import replaces the live tower with one that no ranker can load

**Fixed.**

**Found by.** A model that tested imports of files as other programs leave them.

**How it showed.** `load_dense` raised after the import of a tower that `.distcp` had untied, of one under a mask, and of Adam's moments, to which a refusal's advice had led.

**Cause.** Any other number of weights was taken for a new layout. An optimizer in a dict was not known as one, and the advice named the first prefix in the alphabet.

**Fix.** A module with another number of weights than the live one needs `--new-layout`. Going back to an export does not. Optimizers may lie in lists and dicts, and the advice names only a moving average.

**Test.** `TestAnImportChangesATowersLayoutOnlyWhenAsked`, `TestEachRemedyForSuchAFolderWorks`. The fixtures of test_layouts.py and test_layouts_across_changes.py resize towers on purpose, and now give the flag.

**Cost.** Scripts that resize a tower in place need the flag.
