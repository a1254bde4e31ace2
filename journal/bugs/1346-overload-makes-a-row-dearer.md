# The origin takes far less than a thousand trainers offer

**Fixed in part.**

- **Found by** the lab's `crowd`, with 1,024 trainers or on a machine whose memory had never been written.
- **How it showed.** On 32 cores the origin took 0.48 to 0.84 million rows a second of 1.26 million, and a row cost half as much again as on an origin that kept up.
- **Cause.** [Six loops](../overload-and-the-price-of-a-row.md#the-loops) each made more work because the origin was behind: in the choice of a grid, the window, the trainers' messages and the audits.
- **Fix.** Each has its remedy there. On six cores an overloaded row now costs what any other does.
- **Open.** On 32 cores the origin took 0.78 million, and `crowd` still fails on new memory. A region that catches up still slows trainers on a node whose cores are full. Only the lab shows these, so there is no expected failure.
- **Tests.** Each of these failed without its remedy: `TestAnOriginThatHoldsBackItsTrainersLeavesRoomForWhatItHasNotSeen`, `TestOverloadAloneDoesNotBeginToRound`, `TestANodeWhoseFeedsWaitForCoresShortensTheLineAndKeepsItsRate`,
  `TestAFullWindowGivesStreamsEqualBytesWhateverTheirMessages`, `TestAnOverloadedNodeAnswersAStreamsMessagesTogether`, `TestTheRequestsThatOneMessageOfAnswersMakesRoomForAreFlushedTogether` and `TestAnAuditWaitsForTheSharedBlocksAndDoesNotEndThem`.
  `TestNodesThatShareCoresComeToEqualRates` and `TestAShortWindowGrowsBack` were not run against the old code.
