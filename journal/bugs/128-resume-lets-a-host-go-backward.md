# After `resume` on old disks, a host goes backward

**Open.** Found by a model that tested what the documents admit. The origin is on a backup, and the region has lost every folder. `TestNoHostGoesBackwardAfterAResumeOnABackup` is expected to fail.

**Cause.** A resume changes no version.

**Considered, and not built.** A resume could stamp every row again, as an override does. But a copy that is ahead follows such a stamp, so a relay or host that returned later would give up its rows where it now stops the group. A fix needs a stamp that raises versions without covering lost ones.
