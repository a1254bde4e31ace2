# A host's certificate deadlocked every origin node

**How it showed.** The holder of a plain host's certificate made a feed's handshake with an origin node, sent TLS key updates in place of a hello, and had that connection crowded out.
The node then sent nothing between sites, and Raft's ticks stopped, while `/livez` passed.

**Cause.** The throttle sent each turn on a channel with room for one, under its lock. A socket that had failed left its turn there, and TLS then wrote again, to answer a key update.
TLS could do so because the reading goroutine was allowed to write until the hello had come, and the certificate's role was checked only after the hello.

**Fix.**

- The throttle never blocks, and a socket that has failed asks for no turn.
- After the handshake TLS may write only while a hello or a turn is being sent. So nothing that a caller sends makes a node write.
- The role is checked straight after the handshake.
- A caller has 16 seconds and 32 KiB to say who it is, and gets its read buffer only then.

**Tests.** `TestKeyUpdatesFromAStolenHostFolderDoNotHangTheOrigin` is the attack. `TestASocketThatHasFailedNeverBlocksTheThrottle`, `TestAHostOfAnotherSiteIsRefusedBeforeItsHello`,
`TestAGreetingThatDripsIsEnded` and `TestALargeHandshakeIsNotBuffered` each show one part.

**Cost.** A node's chain of certificates must fit in about 28 KiB. Those of `freshet certs` take under 1 KiB.

**Found by** the review that made the list of known bugs.
