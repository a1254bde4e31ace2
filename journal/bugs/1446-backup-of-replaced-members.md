# `override` could not use the backup of a lost group

- **Who found it.** A model that tested restores with random histories.
- **How it showed.** With six origin nodes, each of a group's three members had got a new disk since the backup. Once they were restored from it, all three waited for ever. The first `override` exited 0 without naming the group, and later ones said that it needed a backup.
- **Cause.** A member with a new disk has a new id. A node without a seat remembered the later ids and passed them on, and an override went on only from a member that had one of those.
- **Fix.** If the node of every member of the newest membership is up and holds nothing under that id, any member with data is eligible, and the best log takes a seat. The command also fails if it leaves a group with no leader.
- **Options.** We did not make every former member eligible whenever the present ones do not answer. A cut would then let an override go back to an old log while the whole group was working. So all three nodes must be started, if need be on empty folders.
- **Test.** Without the fix, the override in `TestAnOverrideGoesOnFromBackupsOfMembersThatWereAllReplaced` did nothing, on each of four seeds.
