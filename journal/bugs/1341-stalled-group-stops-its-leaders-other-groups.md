# A stalled group stopped its leader's other groups

- **Found by** a model that read the intake, and then by another that stalled the disks of one group's two followers. [The run at the full rate](../where-the-time-goes.md) had shown the symptom.
- **How it showed.** That group was offered 12 MB a second. Ten seconds later its leader's sound groups took nothing, even from a trainer of one row, until the stall ended.
- **Cause.** All groups waited for one room of 128 MiB, which is given back only at a commit. Two more rooms could fill in the same way: the one for requests whose checks wait, and the 64 MiB of each trainer's stream.
- **Fix.** [Each group has a share](../a-room-for-each-group.md) of the first two, and is refused beyond it. A stream's room stops counting a request after half a second.
- **Tests.** `TestGroupsThatAreStuckLeaveEachOtherGroupItsShare` and `TestRequestsThatWaitInTheirChecksDoNotStopOtherGroups` failed with the shares switched off, and `TestGroupsThatAreStuckDoNotStopTheirStream` with no request ever overdue. `TestAGroupWithNoRoomIsSentOnePartAtATime` and its Python twin failed without the narrower window.
