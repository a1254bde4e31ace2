# The steps of a recovery deleted a host's last copies before it had finished setting them aside

**How it showed.** Hosts were ahead of their relays, the link was full, and an origin node was down, so step 3 of "The origin is behind" left out `verify`. The rest of that step passed in 0.4 s.
The salvage read 2 of 12 partitions, the folder went on filling, and step 6 deleted it. In two runs, 4,844 and 5,569 of 17,204 acknowledged rows were lost for good.

**Found by.** A tester of the operator's tools.

**Cause.** A copy sets its rows aside when the override reaches it, which for a host is once its relay has caught up. Nothing told the operator that some had yet to.

**Fix.** Hosts and relays report the era of each group that they have reached. A copy takes no version of an override's era until its lost rows are on disk.
So status has the warning `override_unfinished` for as long as any copy is of an earlier era than its group, and step 3 waits for that.

**Tests.** `TestStatusSaysThatAnOverrideIsUnfinishedUntilTheLastHostHasQuarantinedItsRows` and `TestStatusWarnsUntilEveryRelayAndHostHasFollowedAnOverride`.

**Cost.** A byte for each group in each report. Nodes of an earlier release do not say, and are not waited for. Nor is a node that is down: it sets its rows aside when it returns.

**Not chosen.** Closing a folder after a time would make many for one override, and an operator who deletes them all at once would still lose rows.

**A host that returns during the steps.** Status cannot wait for one that is cut off. If it came back as the salvage began, its folder could be read half full and deleted whole, as above. That was found by reading the steps.
So step 4 now renames each folder first. A node writes only to the names `set-aside-N`, and a write that the renaming interrupts is made again, so later partitions go to a new folder, which status names and step 6 leaves.
A [second salvage](second-salvage.md) then merges those. `TestAFolderThatWasRenamedForASalvageTakesNoMoreRows` shows what the steps rest on. Nothing makes an operator rename.
On real processes a paused host, and a stopped one, came back with rows that no relay had, and its folder was renamed while it was filling. Two rounds of the steps brought back every row and every delete.
