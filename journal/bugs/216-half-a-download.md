# Half a download is published, if it is named by its index or file

**Fixed.**

**Found by.** A model that tested imports of files as other programs leave them.

**How it showed.** 50 of 100 rows were served as zeros.

**Cause.** Only a folder was searched for the markers of download tools.

**Fix.** Each file's own marker is looked for, however the file was named, and for `.distcp` too.

**Test.** `TestAFolderOfTwoSavesOrHalfOfOneIsRefused`.
