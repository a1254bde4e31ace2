# Packets that a sender's own machine dropped stayed in flight for good

It cost availability, and [the bound on bytes in flight](late-resends.md) made it serious.

**How it showed.** A link of 8 Mbit/s is full. Twice, for 8 s, each origin machine has a shaper with a short queue, which drops about 90 packets.
From the first time on, the link carried 50 to 53% of its budget, though the shapers had gone. The region passed its bound of 60 s, and refused for 84 s, until the flood of writes had ended.
Before bytes in flight were bounded, the link came back to 90 to 95%, and nothing was refused. Without the shapers it stayed at 98%.

**Found by** a tester who attacked that fix, on real processes.

**Cause.** Bytes in flight were `TCP_INFO`'s bytes sent, less those resent and those acknowledged. When the machine's own qdisc drops a new segment, the kernel counts it as sent, and later sends it as new again.
So each such drop added a segment to that difference, for the life of the connection. At first that only made the reserve too large. Then it filled the bound.
A connection slowed down until nothing more was dropped, and still passed its pings, so it was never replaced.

**Fix.** `link.unacked` also asks the kernel what the send queue holds (`SIOCOUTQ`), takes off what is unsent, and goes by the lesser count. Neither can be less than what is still unacknowledged.
The same run then came back to 97% or more each time, with a fullest window of 99.3%, and nothing was refused. These are single runs.

**Tests.** `TestWhatTheSendersOwnMachineDroppedDoesNotStayInFlight`, which needs root, and its twin `TestBytesInFlightAreTheLesserOfTwoCounts`. Both fail without the fix.

**Cost.** One more system call for each reading of a connection between sites. That was not measured. A segment that the machine drops is still charged to the budget, which errs on the safe side.

**Rejected,** by argument: capping the count by the segments in flight. It needs no call, but overstates the small segments of a thin link.

**Tried against the fix,** by a tester who did not write it: under an `egress` budget of 16 Mbit/s, each origin machine's firewall dropped 20 or 30% of what it sent, twice just before a leader was paused.
In that one run the link filled again afterwards, and the fullest window was 99.3%.
