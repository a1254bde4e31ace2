# A restored origin acknowledged publishes although relays were ahead of it, if they had no seal for that

**How it showed.** The release was rolled back on the origin alone, and it published. Its disks were then rolled back beneath their file systems, and started on this release.
Status named every relay as ahead, and publishes were acknowledged all the same. A snapshot that was younger than the rest between two seals did likewise.

**Found by.** A tester of the [seals](stolen-relay-makes-a-witness.md).

**Cause.** Against a log that has a key, a claim with no seal is hearsay, or a stolen relay could halt the origin through its sibling. That rests on a relay having a seal for all that is true.
But a leader of the earlier release makes none, and rows did not wait for the next seal.

**Fix.** A frame that has a group's rows or marks also has its newest seal, from the origin and from relay to relay. And an origin node says in its first frame that it makes seals.
A relay that hears one which does not say so notes that in its folder. Its claims then have weight 1, as those of an earlier release's relay do, until each group has sent it a seal again.

**Tests.** `TestMarksThatAnEarlierReleaseDidNotSealHaltARestoredGroup`, `TestABackupThatIsYoungerThanTheRestBetweenSealsIsHalted`, `TestARelayKeepsSealsAgainOnceALeaderMakesThem`.

**Cost.** Up to 36 bytes for each group in a frame. That is 3.5% of the smallest full turn, and more of a frame that has only marks.
While any origin node is of an earlier release, and until each group has published after that, a thief can make a witness of its sibling.

**Left.** If only one relay was in touch with the leader that made no seals, the origin hears just what a thief and its sibling would say. That must not stop publishes, so it stops only the regions that are ahead.
A relay saves its seals each second, so after a loss of power its rows can be that much ahead of them. Any other relay's seal is enough then.

**Not chosen.** Giving weight to a mark that came straight from the origin would leave one witness where one relay imports all of a group.
