# A loss went unseen once a relay's tags had been pushed out

**Fixed in part.** Found by a model that read the journal for bugs that had been left. It was shown in the ledger's tests, and not on real machines.

- **How it showed.** Running origin machines are rolled back, and a relay has a seal from the lost end of the snapshot's second. It stays away while other relays fall silent. When it returns, the group takes its seal for its own, and feeds it.
- **Cause.** A group kept 16 MiB of [tags](../tags-around-a-silence.md) in all, and dropped the oldest, which were those of the longest silence. A tag that was gone contradicted nothing.
- **A second cause.** Each load begins a term, and each term began the count of recent runs again. With a load every 48 s or sooner nothing ever left the window, so a single silence was pushed out after a million versions.
- **Fix.** The tags of a silence stay until its relay is back or removed, and the 16 MiB bound only the recent ones. The window counts seconds under one leader, so loads neither stretch it nor shrink it.
  If a suspended relay's own seal has lost its tag all the same, as in an image of `4783cbfe`, the relay counts as ahead, and its region is not fed until an override.
- **Cost.** Each relay that stays away keeps up to 4 MB in a group of 5,000 versions a second, and 1.7 MB in its image. Relays that fall silent together share that.

| option | outcome |
|---|---|
| Keep the bound, and refuse every seal whose tag is gone | The fifth relay that died would stop a region when the first came back. Not built. |
| Keep fewer bits of each old tag | It only moves the bound, and a loss then passes by chance. Not built. |
| **Bound the tags by the list of relays, and refuse only what is left** | Chosen. |

**Tests.** Before the fix, `TestALossIsSeenThoughManyRelaysHaveFallenSilentSince` found the group not halted, `TestFrequentLoadsKeepNeitherMoreTagsNorFewer` found all 360,000 tags kept, and in `TestARelayIsNotFedOnASealWhoseTagWasPushedOut` the seal passed.

## What is left

A host's seal is judged by its own tag only within its relay's silence, or among the recent versions. `TestALossInTheSecondOfTheSnapshotIsSeenThoughOnlyALateHostShowsIt` is expected to fail.
Hosts are in no register, so any version may be some host's last, and all tags take 1.3 GB a group. Nor can such a seal be refused, since every host that was off for a minute shows one.
The same holds for a relay that is never suspended, because no leader lasts for 15 s during a million versions.
