# After an answer had stalled for 30 s, its connection stayed open and mute

**Fixed.** No answer was wrong.

**Found by** a model that ran `sick-relay --only slow-card --size 32MB --regions 2 --shards 1 --seed 9501 --folders memory`, and traced by another. `bbf1eae2` has it too.

**How it showed.** The card was mended, and the relay said that it was ready. But the lab counted 5 of 6 hosts to the end, and its last checks hung. That was so in four runs of four.
On two of the lab's connections the relay was still taking in requests, and had sent nothing for 49 and 79 s.

**Cause.** A node gives each write to a client 30 s. A failed write was meant to end the connection. But gRPC takes it that reads will fail too, so it only stops writing.
The client's requests were acknowledged by TCP and never answered, so it saw no reason to connect again. Our Go client would notice by its ping after ten minutes, and a client without pings never.
Every kind of node serves gRPC through this code. The old test checked only that the write fails.

**Fix.** A write that fails closes the socket. The same run then had all 6 hosts ready within 10 real seconds of the fault's end.

**The same mistake elsewhere.** Raft's connections, direct lookups and HTTP each close their own after a failed write.

**Not a trigger.** We paused a scanning client for 35 s, and it was answered afterwards. Its pages had fitted in its socket.

**Test.** `TestAClientIsAnsweredAgainAfterAnAnswerHasStalled` failed before the fix.
