# Rows that were wrong under good checksums were served and fed

**How it showed.** A value was changed in a checkpoint, whose checksums were then made again, as when a bit flips on a row's way into the file.
A host served it after a restart. With three origin members forged differently, `freshet status` said that they differed, and an empty region was filled with the wrong value all the same.

**Found by.** The review that made the list of known bugs.

**The cause.** Values were compared only by audits, and nothing waited for one.

**The fix** is that no row from a disk is served until another copy has agreed with it.

- A relay or host that has loaded rows is [unverified](../../internal/feeding/replica/verify.go), and is not restored until a verified sender has [compared every value](../../internal/feeding/feed/verify.go).
- Meanwhile it feeds only copies of its own region that serve nothing either, and those become unverified too. It takes no import from a sibling.
- An origin member's rows are [withheld](../../internal/publishing/group/compare.go) from regions, reads and exports after each load, until another member agrees with them,
  and for as long as they differ with no majority. It still takes publishes, and the members are compared again every 10 s, so publishing the rows again ends a dispute.
  A withheld member counts as cold, so another leads if one can.

**Tests.** `TestAHostServesNoWrongRowThatItLoadedFromItsDisk` and `TestMembersThatDifferFeedNoRowThatWasNeverPublished` failed before. New are `TestARegionServesNoWrongRowThatItsRelaysLoaded`,
`TestMembersThatDifferAnswerNoReadUntilTheRowIsPublishedAgain` and the scenario [`wrong_row_on_disk`](../../internal/feeding/scenarios/testdata/wrong_row_on_disk.txt).
`TestVerifyRepairsAHostThatSilentlyDiverged` forged a checkpoint, and required that the wrong value be served. It now forges the row and its checksum in a running host, and asks the same of `verify`.

**Cost.** Old and new took turns three times, with 100 MB of rows and the whole cluster on two cores.

| seconds | before | after |
|---|---|---|
| a host, from its start after a clean stop to its first answer | 0.59, 0.67, 0.69 | 0.76, 0.90, 0.69 |
| all three origin nodes, from their start after a crash to the first read | 2.3, 2.2, 2.3 | 3.4, 3.3, 4.7 |

- A restart from disk takes one more pass over the rows at both ends.
- If the values agree, about 10 bytes cross for each 512 rows, and nothing more for a row on the wire. A waiting sparse row whose base the origin has not kept cannot be checked, so it is sent at once, out of its turn.
- If both of a partition's relays restart, hosts that are serving get no rows until one is verified. So it is if one restarts while the other is dead.
  On a full link that can take so long that they refuse, which is [an open bug](verification-starves-hosts.md).
- If every member of a group that could lead has restarted, the regions are not fed until a round of digests ends. That round goes eight times as fast: by arithmetic, at most 640 MiB a second for a group.
- A restarted origin node [passes `/readyz` only after such a round](rolling-restart-withholds-every-member.md).
- Members that differ with no majority now stop their regions at the bound. `freshet import` reads the origin, so it is refused too: a trainer must publish the rows.
- `Verify` and `Verified` are new messages. An older sender ignores the first, so upgrade in the [documented order](../../docs/upgrade.md), or a restarted node waits.

**Not built.** Letting an unverified relay feed nobody is simpler, but an empty sibling would then fetch the whole partition across the link.

**What it cannot do.** A member whose only partner has copied its rows, as after an override, has nobody independent to agree with it, and goes ahead.
