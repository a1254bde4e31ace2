# A relay or host exited at every start once its disk was read-only

**How it showed.** `open .../IDENTITY: read-only file system`, at each start. A file system that meets an error is usually mounted again like that.

**Cause.** A data folder's files were always opened for writing, also to read them.

**Fix.** A file that cannot be opened for writing is opened for reading. The node loads what it has, and its saves fail and are reported, as on a full disk.

**Test.** `TestARelayAndAHostStartOnAFolderThatHasBecomeReadOnly`.

**Cost.** None was seen. An origin node still exits if it cannot write its log.

**Found by** the review that made the list of known bugs.
