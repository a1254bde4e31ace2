# A slow request that created a row was refused every time

- **Found by** a model that tested the origin.
- **How it showed.** Each copy of a request took 13 s, while another trainer wrote other rows of the table. All six were refused as overtaken.
- **Cause.** The leader remembers 10 s of writes, so it had to assume that the row had been created meanwhile. A second copy could not yield to that.
- **Fix.** A copy with a [ticket](../tickets.md) is not compared with the leader's memory at all. The members' ranks say exactly who has written the row since. The second copy now lands.
- **Test.** `TestASlowTrainerThatSharesAHotRowLandsWithItsSecondCopyAndItsTicket`, on its path of 15 s. It does not compile against the old judge. The finder's script failed before the fix, and passes.
