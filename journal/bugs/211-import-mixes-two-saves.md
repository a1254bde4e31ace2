# A folder with parts of two saves is imported as a mix

**Fixed.**

**Found by.** A model that tested imports of files as other programs leave them.

**How it showed.** A job was killed during its second save into one folder. The import published 50 rows of each step. An old `.metadata` beside a save with `use_collectives=False` gave one table another's rows.

**Cause.** `.metadata` or an index was taken for proof of a whole save.

**Fix.** A save writes that list last. So the import refuses if some files are over a second newer than the list and others are not, and if it finds `__N.metadata` or `.metadata.tmp` (`snapshot/saves.go`).

**Test.** `TestAFolderOfTwoSavesOrHalfOfOneIsRefused`, `TestEachRemedyForSuchAFolderWorks`.

**Cost.** A slow copy that wrote the list between the files needs `--ignore-times`.

Refusing whenever any file is newer was rejected: a copy in the order of names begins with `.metadata`, so everyone would learn to give the flag. No chunk names its save. So a mix cannot be seen once a copy has lost the times, nor among files that have no list.
