# A second salvage cannot be judged against the first

**Open.** The documented steps no longer lead to it, but an operator who has deleted the first folders has no right choice.

**How it shows.** One region's set-aside rows were imported, and its folders deleted. A second region came back, and each had other rows newest. With `--doubtful keep`, 428 of 5,737 rows stayed older than hosts had served them. With `take`, 396 did.
The same goes for an origin disk that returns after the regions' salvage.

**Found by.** A tester of the rescues.

**Cause.** A rescue gives a row a new version. The origin remembers that it came from a rescue, but not the version that it had in the lost history.

**What was done.** The steps now say to keep the first folders, and to salvage all of them together. The tester got every row right that way for a second region. Nobody has run it for a returning disk.

**What is left to try.** Let `salvage` merge an earlier salvage, as it does an export, or have the origin keep each rescued row's old version.

**Test.** `TestASecondSalvageIsJudgedAgainstTheFirst` is expected to fail.
