# After `resume` on old disks, a host goes backward

**Fixed.** Found by a model that tested what the documents admit. The origin is on a backup, and the region has lost every folder.

**Cause.** A resume changed no version.

**Fix.** [A resume begins an era](../a-resume-begins-an-era.md), and clients are shown its version for every older row. The rest of this file is from before that.

**Tests.** `TestNoHostGoesBackwardAfterAResumeOnABackup`, `TestNoHostGoesBackwardThoughOneBackupIsResumedTwice`, `TestAfterAResumeLookupsScansAndReadsAgreeAndTrainersGoOn`, `TestARollbackAndAnExportReachBackPastAResume`, `TestTheNewerFoldersComeBackAfterAFalseResume` and `TestFaultsAndResumes`.

**Considered, and not built.** A resume could stamp every row again, as an override does. But a copy that is ahead follows such a stamp, so a relay or host that returned later would give up its rows where it now stops the group. A fix needs a stamp that raises versions without covering lost ones.

**Why no stamp was built.** Take two runs. In one, the origin loses power at the moment of the backup, and the region loses its folders. In the other, training goes on first, and the origin is restored. Every disk is then the same in both, and so is the operator's word. In the first run that word is true, and the host must serve each row under the version that its trainer was given. In the second it must serve a higher one. So a resume can help in the second run only by giving every row a new version in both, and having every region compare all its rows. That is what `freshet override` does, and what status offers to an operator who is unsure. A stamp within the era would also be above the lost versions only if the wall clock is right.

**Tried: refusing where no relay has kept its folder.** It was built, and run on real processes.

| the origin is on | the relays | outcome |
|---|---|---|
| a backup | both emptied | Refused, as wanted. |
| its own disks | both emptied | Refused, though the manual gives this very case to `resume`, as it does a restore drill. |
| a backup | both emptied, and one not yet started | Resumed. The host served 100 of 100 rows at lower versions. |

To close the last line, a relay that is absent would have to count as emptied. And one relay that has kept its folder proves nothing either, since another may have been the only one that was ahead. So the only refusal that closes the bug is that of every resume that is needed. The partial one was not kept: it breaks two documented jobs, and the promise still rests on the operator's word.

**Untried, for lack of time.** Another model checked that argument. It rules out refusals, and any fix that keeps versions, but not every fix: no promise says that a row keeps its version. A resume that stamps every row again, without covering lost versions, would be one wherever the wall clock is right and no override was lost.
