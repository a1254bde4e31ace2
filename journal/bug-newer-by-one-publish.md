# A folder that is newer only by its last write can lose that write

**Open.** The whole origin is restored from a backup that lacks only the last write to the log, and runs. One node is then put back on its newer folder, and the other two have restarted since they last heard from it.
The folder has an acknowledged publish, but has not recorded that it was committed. Raft overwrites it.

**Cause.** That folder and the other two logs are exactly what a leader leaves when it dies with an entry that nobody else got. Only the other nodes' memory that this id has been on another folder tells the two apart, and a restart loses it.
If the folder has one more write, it knows of the commit, and [stays out](bug-17-newer-folders-overwritten.md).

**What was tried.** The nodes now remember, for as long as they run, the latest term that each member has stored. That mends the case in which either has stayed up.
Setting aside every member whose tail is overwritten would mend all, at the price of a snapshot after most crashes of a leader. Recording in the log that a term followed a restart of every member would narrow that, and is not built.

**Test.** `TestAFolderThatIsNewerByOnePublishKeepsItThoughTheOthersHaveRestarted`, which is expected to fail.

**Found by** the author of the fixes for rescues.
