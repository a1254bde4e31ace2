# Trainers that shared rows deadlocked a group

- **Found by** a model that tested the origin under load.
- **How it showed.** Four Go trainers wrote and deleted 5,000 shared rows, with no fault. After 8 to 104 s no batch was acknowledged any more, in 4 runs of 4, and status said "All is well."
- **Cause.** A request that waited behind its writer's oldest could hold a reservation. A's 84 kept out B's 68, which kept out A's 67, and each refusal renewed them.
- **Fix.** Reservations are gone. No other write can refuse a copy that has a [ticket](../tickets.md), so no writer waits for another.
- **Tests.** `TestWritersThatShareRowsAreOrderedThroughFaults` fails if a live call needs more than eight rounds after the last fault. `TestASlowTrainerThatSharesAHotRowLandsWithItsSecondCopyAndItsTicket` requires the second copy to land beside constant deletes, which the old judge refused. Neither compiles against the old judge, so only the finder's script has shown both the deadlock and its end.
