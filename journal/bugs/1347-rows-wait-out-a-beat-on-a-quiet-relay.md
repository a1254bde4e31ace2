# Rows waited out a beat on a quiet relay

- **Found by** a model that ran `direct --size 128MB --speed 20 --precision auto` in turns with `b66370e3`.
- **How it showed.** The mean staleness had more than doubled.
- **Cause.** After each write a relay let blocks gather for 40 ms, however little it had to do.
- **Fix.** That beat [goes by the connection's rate](../a-beat-that-goes-by-the-load.md), from 4 ms to 40.
- **Test.** `TestTheBeatInsideASiteGoesByWhatTheConnectionCarries`, which failed without the fix. `TestForwardedBlocksGatherForABeatUnlessASessionIsOpening` has the same assertions as before, on a connection that is now made busy first.
- **Not changed.** The same report says that large clusters round more than they need. That is [on purpose](../slack-among-many-senders.md), and was not measured again.
