# Dense layers took hosts and relays far past their memory limit

**Fixed.** Found by a model that tested the inside of a region.

**How it showed.** Six layers of 40 MB got new values together, under a limit of 450 MB. A host peaked at 615 MB, a relay at 805, and a host that was filled after a crash at 647. They now peak at 394, 400 and 392.

**Cause.** Only the growth of the stored rows was counted, and only afterwards. Meanwhile every partition gathered a layer by `append`, the store copied it, and a relay copied it again for its log and for each checkpoint. The collector let all that garbage grow with the heap.

**Fix.** A layer's memory is [reserved at its first piece](../memory-is-reserved.md), and taken once. A session that gets none ends, and begins again in its turn.

**Tests.** `TestDenseLayersTakeNoNodePastItsMemoryLimit` has the kernel enforce the limit, where it can make a control group. Before the fix, the kernel killed its relay. It also kills and restarts both nodes.
`TestALayerIsTakenOnlyIntoMemoryThatWasReservedForIt` shows the refusal, the wait and the return, and `headroom`'s tests show the line.
`TestAHostWithNoRoomForALayerSaysSoAndGoesOnOnceItHas` has what an operator sees.
