# The receipts of a few large releases outgrew a frame

- **Who found it.** A model that tested loads and releases.
- **How it showed.** With four releases of 1,250 TorchRec tables, every relay dropped its connections with "malformed frame: its length is 2250098", and hosts refused at the bound. Just below that size, no rollback worked and no trainer started.
- **Cause.** Each such table has options of its own, so its receipt takes about 450 bytes. A catalog had to fit in a frame of 2 MiB. Its size was checked only when a load began, and the load's end added the options.
- **Fix.** A catalog travels in parts, and the limits are on the number of its parts, so that the largest still fits. [The entry on its size](../the-catalogs-size.md) has the options and the cost. The feed protocol is now 9, and a request that lists tables may have 8 MiB.
- **Tests.** Without the fix, `TestACatalogThatIsLongerThanAFrameArrivesWithItsRows` made a frame of 4.9 MB, and `TestTheLargestCatalogLeavesRoomForARollbackAndATrainer` was refused its rollback. `TestAnEditThatNothingCouldCarryIsRefused` and `TestPartsOfACatalogGetRoundNoLimit` cover the limits. `TestTheEndOfALoadOfTheMostTablesFitsInARequest` was cancelled under the old 1 MiB.
