# In a mesh with many relays, one that had been mended stayed sick

**How it showed.** One of 24 relays lost large packets until it was found sick, and was then mended. It failed every probe after that.

**Found by.** The review that made the list of known bugs.

**Cause.** A relay reads at most twelve times what it may send, so that its acknowledgements fit the budget. One that imports nothing may send very little. The probe came at the sender's full share, so Freshet's own limit failed it.

**Fix.** A relay tells each sender that has found it sick how fast it may read, divided among those of one site. The sender paces its padding to that, and measures against it.

**Tests.** `TestARelayThatHasBeenRepairedGetsItsWorkBack`, `TestPaddingKeepsToWhatTheRemoteMayRead`.

**Cost.** A new field in frames, `padding_limit`, which is sent only under a verdict. An older sender ignores it, and probes as before.
Where the way back is much narrower than the link, the probe is lighter than the relay's work. A card that is only slow may then pass it, and is found again on trial.
