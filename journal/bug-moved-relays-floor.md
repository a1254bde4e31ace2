# The old process of a relay that has moved can take a full link over its budget

**Open.** No fix has been tried. Only the audit shows it, and it has no test yet.

**How it showed.** A tester ran the audit's `moving-relays --seed 3418020` at 7dcaa36a, a mesh with links of 400 kbit/s. From 70.9 s to 80.9 s one link carried 507,146 bytes, which is 101.4% of its budget. A replay of the seed gave 101.2%.
The relay's new process and its sibling sent 477,963 of them. The old process, which still ran and was no longer cut off, sent 29,183.
It dialled the other region's relays again and again. Each time it finished the handshake, and was refused because its name was connected from the recorded address.

**The likely cause,** from reading only. Each of a site's senders has a [floor](../internal/feeding/budget/share.go) of about 4 KB a second, whatever its share, so that it can shake hands.
The old process keeps its floor, but the others leave room for only one sender of that name. The excess is then at most one floor for each such process, which matters on a thin link.

**Until it is fixed,** stop the old process, or keep it from reaching other sites.
