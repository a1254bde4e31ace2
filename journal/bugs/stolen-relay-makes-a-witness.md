# One stolen relay could halt the origin, by making its sibling a second witness

**How it showed.** A thief with a listed relay's folder sent its honest sibling one mark that the origin never made. The sibling reported it, and the thief made a false claim of its own.
With two witnesses the groups took no publish and fed no region, also after the thief had gone.

**Found by.** A tester of the network and its defences.

**Cause.** The [two witnesses](22-behind-origin-acknowledges.md) that halt a group were taken to be independent. But a relay believes the marks and rows of any relay that feeds it.

**Fix.** Each group has a random key in its log, and so in every backup. Its leader sends every relay its newest version under a MAC: a *seal*. Relays keep seals in their folders,
pass them on to the relays that they feed, and hand them back with their claims. A claim that the log lacks now has a weight, and a group halts at two:

| the claim | weight |
|---|---|
| A good seal, whoever shows it. It is the origin's own word, so one relay is enough. | 2 |
| A seal that the relay says it has from an origin node, and that the group cannot check. Any claim of an earlier release's relay, or against a log that has no key. | 1 |
| Any other. It still stops the relay's own region. | 0 |

A thief has weight 1, and can give no honest relay any. A log with no key may be a backup from before this release, so it gets one only once it has been let publish.

**Tests.** `TestOneStolenRelayCannotMakeItsSiblingAWitness`, `TestOneGoodSealHaltsAGroupAndNoAmountOfHearsay`, `TestHearsayHaltsABackupFromBeforeThereWereSeals`, `TestAMemberThatMayFeedNobodySendsNoSeal`,
`TestOneRelaysSealHaltsARestoredOrigin`, `TestOneRelayKeepsARestoredOriginFromAcknowledging`, `TestFaultsWhileAnOriginThatSealsIsRestoredFromBackups`.

**Cost.** A seal is 36 bytes. News goes at once, and then a connection rests for 250 ms, or for as long as keeps seals to 0.5% of its share, up to 30 s. A relay syncs one more small file each second.
There are new fields in claims, a new kind of log entry and a new part of a group's image, all of which an earlier release skips. An origin's folders and backups now hold a secret, with which one could halt it.
Rows could be ahead of the last seal by that rest, or have none from a leader of the earlier release. Both were [a bug](marks-without-seals.md). A thief can still halt a group that has not published since the upgrade, or while an origin node or its sibling is of the earlier release.

**Not chosen.** A MAC on each mark would cost bytes for each partition, and a signature that relays could check 64 more. Counting only relays that the origin feeds itself would leave one witness where one relay imports all of a group.
