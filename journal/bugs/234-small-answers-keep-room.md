# A host never took back the room of a small gRPC answer

**Fixed.** Found by a model that tested the clients: with few collections, 150 of 150,000 lookups were refused as overload.

**Cause.** gRPC puts back no slice whose capacity is 1 KiB or less. The buffer was larger, but the slice that gRPC saw had been cut.

**Fix.** That slice keeps a capacity above 1 KiB.

**Cost.** Nothing.

**Test.** `TestTheRoomOfASmallAnswerComesBackOnceItIsSent`.
