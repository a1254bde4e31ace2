# Rescues that refuse a whole salvage, or strand a release

**Open.** Found by a model that read the journal for bugs that had been left. Three of its four cases were shown in tests, and one was ruled out. None was played on real nodes.

## The origin is lost between a load's last row and its point

A receipt's point is a version with no row. A region can have the receipt and the last row, and not yet that version. `reopen` then finds the salvage short, and asks for `--force`.
`TestASalvageWithALoadsLastRowProvesItsReceipt` is expected to fail.

The point could name the last row's version instead. But a salvage has only terms to tell two futures apart, and the point's own term begins after that row. A salvage that stops before it looks the same as one from [another future](766-fork-that-the-log-never-saw.md), which lacks rows of the load.
So that fix would trade a refusal for a wrong answer. A region that lags by a single row is rightly refused too, and that is far likelier.

## A load has no term of its own

After 2,048 terms in as many hours, one point an hour gets a term. No salvage proves a load that ended after the last such point. If it was a table's first, or was into a release that is not live everywhere, `reopen` asks for `--force`. Otherwise the table is served, and stays open until its next load.
`TestASalvageProvesALoadThoughThousandsCameJustBeforeIt` is expected to fail.

| option, none of which was built | why not |
|---|---|
| Give every point a term | With a load in every minute, a copy that is away for three days would need an override. |
| Keep 1,024 more terms for the points that `reopen` needs | A history would last for six weeks, and loads into a waiting release would use those up too. |
| Carry confirmed points in feeds, folders, exports and salvages | It is the whole fix, and changes all four formats. |

## A lost release's name is given again

An origin that was resumed on old disks creates a release under the name of a lost one that is live. The lost one is then [left out](402-lost-namesake.md) of the catalog, `reopen` passes, and the regions go back to the release that the origin has live.
`TestARegionKeepsALostReleaseWhoseNameWasGivenAgain` is expected to fail.

A table's id is made from its release's name, so the two releases' rows can have the same keys. To keep both, a rescue would have to rename one, with every row. Such a resume is outside the fault model.

## A relay returns after 18 hours with a seal above its suspension

It counts as ahead, and its region is not fed. That is the right verdict, and no bug. A relay keeps as its own only the seals that an origin node gave it. A member seals only versions that it has applied, and gives none to a relay whose suspension it has applied.
So this log cannot have given that seal: it is from a lost future, or from another relay's folder. `TestARelayIsNotFedOnASealThatTheGroupCanNoLongerJudge` also has a sound seal of that age, which is fed.
