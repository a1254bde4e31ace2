# A host went backward after one failed read of its marks

It broke [P4](../../audit/promises.md).

**How it showed.** A host crashed, and the origin and both relays went back to a backup or to empty folders. As the host started, `strace` failed its first read of the file `known` with `EIO`.
It logged a warning, and served the backup's older versions, in 2 runs of 2. Without that error it refused.

**Found by** a tester of [the fixes for unreadable files](unreadable-checkpoint.md), on real processes. An earlier one had suspected it from the code.

**Cause.** Any error in reading `known`, or a relay's `seals`, counted as no such file, and the next save replaced it. But a file that the system will not read may be whole, and may be [the only proof of a loss](24-backward-after-restore.md).

**Fix.** A relay or host reads both before anything else, and tries again twice a second until the system lets it ([`regional/saving.go`](../../internal/node/regional/saving.go)).
Until then it refuses, connects to nobody, and saves neither. Its log and `/readyz` say why. In the same run the host read the file a second later, and refused.
Renaming the file, as is done with a checkpoint, would not do: peers can give back rows, but not this.

**Tests.** `TestAHostThatCannotReadHowFarItHadGotDoesNotGoBackward`, and `TestANodeLoadsNothingWhileItCannotReadItsMarks`, which covers `seals` too.

**Cost.** A bad sector or a wrong owner in one of those two files now keeps a node down until an operator mends or deletes the file, as one in `IDENTITY` does.

**Tried against it.** A tester who did not write it took it out, and both tests failed. They killed a real host and a real relay, and started each on a folder that was missing, read-only, or empty and read-only, and with an empty or garbled `known`. Each served.
With no right to read `known` each refused, and served once that was mended. A host that could not open its folder exited, and said why.

**Left.** A file that can be read and fails its checksum has lost what it knew. It counts as absent, like [an empty folder](restore-that-nobody-knows-of.md).
