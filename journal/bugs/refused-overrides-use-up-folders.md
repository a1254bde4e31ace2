# Overrides that were refused used up the folders for setting rows aside

**How it showed.** An override has the relays that are ahead of the chosen log set their rows aside, and is refused until they have. If a relay was still being fed, for instance by a leader
that the operator could not reach, each try found it in a new state, and took another of its [eight folders](set-aside-without-end.md). With none left, it would follow no real override until some were deleted.

**Cause.** Every state of a partition had a folder of its own, even one that only continued the last.

**Fix.** A state is written over the last one if the copy has since only gone on along one history: it has followed no override, and discarded no damage. The new file then has each row of the old, or a later state of it.

**Test.** `TestOverridesThatAreRefusedUseOneFolderBetweenThem`.

**Cost.** A folder can change until the override has been followed, which is when the [procedure](../../docs/recovery.md#the-origin-is-behind) salvages it.
A relay that restarts between two tries still takes another folder, since its disk may have lost rows.

**Found by** a tester of the operator's tools, by reading.
