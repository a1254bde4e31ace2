# A deleted name joined the live cluster to a restore drill

**Found by** a tester of [the fix for failing name servers](1269-a-failing-name-server-strands-nodes.md), which caused it.

**How it showed.** A live relay was stopped and its name deleted, as happens to a pod. The drill's relay of the same node name then got its IP address, under another DNS name. Neither cluster had TLS.
The live host and the other live relay connected to it. In two runs of two the drill's host never served the drill's rows. In the one where we looked, it served the live cluster's, and the live origin recorded about 190 catalogs in 40 s.
The live host gave no wrong row in those runs. At `c18d1f92` the two clusters stayed apart.

**Cause.** "No such host" no longer erased a name's last answer, so its old address was dialled for good. The checks of a peer's name and cluster id cannot tell a drill's node from a live one.

**Fix.** If a name that has an answer gets "no such host", [the first name server is asked again](../../internal/network/reach/gone.go), with `StrictErrors`. If it denies the name under every search domain, the answer is erased, and the saved one too.
The clusters now stay apart. A region still gets its rows after a cut while its zone gives SERVFAIL, also if a second server denies the names, and a cluster that restarted then was ready after 3 s.

| option | verdict |
|---|---|
| Compare the address in the peer's greeting with the one dialled | Raft and the clients would each need a check of their own, and a node behind a proxy has another address |
| `StrictErrors` for every lookup | One failing search domain would hide names that a later one has. As a second opinion it only decides whether to forget |
| Ask any server for the second opinion | A public server that stands in for a failed private one denies every private name |

**Cost.** One more lookup when a name vanishes. While a lookup hangs or fails the last answer is still used, so only certificates keep a drill apart in every case.

**Tests.** `TestANameThatIsGoneLosesItsAnswers` and `TestOnlyADenialConfirmsThatANameIsGone`, each of which failed with its rule taken out.
That only the first server is asked, and under every search domain, was tried on real processes alone, since Go reads those from `/etc/resolv.conf`.
