# A stolen relay could have a node set its rows aside without end

**How it showed.** Under fuzzed frames from a stolen relay of Asia, a relay of Europe wrote `set-aside-1`.

**Found by** a tester of the ports.

**Cause.** A sender's word that it has passed an override is enough, and must be: a region that was cut off hears of it in no other way.
Each new state of a partition gets a new folder, and every publish makes a new state. So a thief could repeat the lie until the disk was full: between two nodes in one process, 20 lies gave 20 states to write.

**Fix.** A node makes at most eight such folders. After that it refuses the senders that would replace its rows, as it does on a full disk, and status says what to delete.
It goes on with its other senders.

**Test.** `TestOnlySoManyStatesOfAPartitionAreQuarantined`.

**Cost.** A ninth override waits for the operator, if no folder was ever deleted. A thief can still take eight times the rows' size, which a small disk may not have.
