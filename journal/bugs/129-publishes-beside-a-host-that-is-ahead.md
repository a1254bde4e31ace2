# Publishes went on beside a host that was known to be ahead

**Fixed.** Found by a model that tested what the documents admit. After a `resume` on old disks, rows were acknowledged 5 s after status said `origin_behind`.

**Cause.** A host may lie, and had no proof.

**Fix.** Relays give hosts the group's seal with their rows and marks. A host saves it, and shows it when it subscribes. A good seal of a lost version halts the group, as a relay's does. Believing hosts only after a resume was rejected: it would miss a restore of the relays too, and let a stolen host stop the origin.

**What failed.** At first seals came only with marks. The new tests passed, and the finder's script did not: it kills the relays as soon as the host has the rows, which is before their mark.

**Tests.** `TestARunningHostThatIsAheadStopsPublishesAfterAResume`. `TestAHostsFolderRemembersEnoughForItToRefuse` demanded that publishes go on, and now demands that they stop. `TestAHostKeepsTheLastCopyOfWhatAnOldBackupLacks` pauses its host while it publishes on the backup. The audit's restore of the relays now imports after its override, as the manual says.

**Cost.** A seal for each new version in a host's frames, and a file `seals` in its folder. Publishes go on for the second or two in which the relay finds the host ahead.
