# The region's simulations on many seeds

`go test ./internal/simulation -seeds 2000` ran at 4cd5e455 for an hour and a half on spare cores, and was stopped after 26 of its tests, which is under a third.

| test | seeds | failed |
|---|---|---|
| `TestFaultsOfEveryKindWhileNodesAreRestored`, `TestFaultsWhileRelaysAreAddedAndRemoved`, `TestFaultsWhileSomeNodesTakeOnlyRawRows`, `TestFaultsDuringASweepOfBulkDeletes`, `TestFaultsAndFlippedBits`, `TestFaultsAndOverrides` | 2,000 each | none |
| `TestFaultsWithRedoLogs` | 2,000 | 1043: [a false alarm](bugs/override-unannounced.md), since fixed |
| `TestFaultsWhileTablesAreDroppedAndFilledAgain` | 1,000 | 255 and 641: [a feed that begins again](bugs/sender-behind-a-drop.md), since fixed |
| `TestAfterALossOfPowerNoRowCrossesAgain` | 500 | none |

None showed a wrong answer. The tests that were not reached have had no such run at that commit, and none has had one since.
