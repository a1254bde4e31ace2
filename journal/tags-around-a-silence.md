# Keeping tags around a relay's silence

**Problem.** Origin machines that are rolled back while they run issue the lost versions again. If the loss ends in the second of the snapshot, only a hash for each version shows it.
Members kept 8 bits of that for their newest 32,768 versions, in memory, and took those bits from the seal's MAC, which was left with 40 ([bug 131](bugs/131-rolled-back-while-running.md)).

To judge any seal exactly, a log needs some bits for every version that it has issued. So the question is which versions a relay can still show.

| option | outcome |
|---|---|
| Keep every tag for the 18 hours that runs are kept | 1.3 GB a group at 5,000 versions a second and 4 bytes each. Not built. |
| Close each second with an empty version, so that a lost future always reaches another run | A backup that lacks only that version would count as behind. It also misses a cut in that second. Not built. |
| Log the tags themselves when a relay falls silent | The leader needs a window of recent tags for that anyway, and it must outlast a restart. Once every member has the window in its image, the entry need only say "keep it". |
| **Keep a window, and have a suspension keep it for good** | Chosen. The register already logs a relay's absence. |

**Rule.** A relay's lost seal is of a version whose own tag the log still has, or of a run that began after the snapshot.

- A relay that was connected at the snapshot falls silent in the restored future. It is suspended within 20 s, and the window of 48 runs is then kept until it is back.
- A new leader begins that wait again. So nothing leaves the window until the present term has 48 runs.
- A relay that was suspended at the snapshot gets no seal until it is recalled, and a recall begins a new run. That closes a case which the plan had missed: a relay that is back only within the second of the snapshot.

A seal has a field of its own for the tag: 32 bits for its run, and 32 for its version. The MAC covers it with all 64 bits. The old tags of 16 and 8 bits are parts of the new ones, so stored seals and images are judged as they were.

**Short seals.** If every group took seals with 40 bits of MAC, a forger would simply use that format. A new key would end them, but a backup from before the upgrade could then check no later seal.
So a group takes them only if its key is from the old software, and gives each relay 32 wrong guesses for each kind of claim. A thief who can make a member load again gets 32 more.

**Costs.** 16 bytes of memory and about 7 in the image for each tag. That is 0.5 to 0.7 MB of memory for a group with under 680 versions a second, as before, and about 4 MB at 5,000. Each silence at another time keeps one more window, up to 16 MiB in all.
Every image has all the tags, and a node keeps room for them ([740](bugs/740-short-checkpoint-hides-a-loss.md)).
A relay that has been away for 15 s waits for one log entry before it is fed, also in a cluster of two relays, which never suspended one before. The feed protocol is raised.

**What is left.**

- Nothing shows the loss until a relay or host that is ahead reaches the origin. That is in the fault model.
- Runs are forgotten after 65,536 seconds with publishes. A suspended relay whose own seal is from then, and is above its suspension, is reported as ahead, and its region is not fed. That halts no group, since a thief could show another relay's seal so.
  `TestARelayIsNotFedOnASealThatTheGroupCanNoLongerJudge` has it.
- A relay's window was dropped if later silences filled the 16 MiB, and its seal was then judged by its run alone. [Windows now stay](bugs/1223-pushed-out-tags-hide-a-loss.md).
- A host's seal is judged by its own tag only within its relay's window, or the newest 32,768 versions. Beyond that it takes the loss of the relays' folders too, which is in the fault model.

## If the lost future went on to an election

The loss then shows by its term, no term is renamed, and a salvage's fork is too late. The plan was for relays to keep each term's last seal. That is not needed.
If a salvaged state is from before that fork, and the group's row is older still and differs, the two cannot be of one history. The row counts as conflicting, whether it was written or deleted.
`TestASalvagedDeleteIsLostOnlyIfItCameAfterTheFork` had such a delete as superseded. It now has a truly superseded one beside it.
