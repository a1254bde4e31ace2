# Any caller could have a node hold 600 KiB a connection, uncounted

**How it showed.** A caller finished its handshake, and then sent all but the last byte of a TLS message that called itself a certificate of 256 KiB. 1,000 such connections took a host from 27 to 614 MiB, and needed no certificate.
Over plain HTTP, 19 KB of tiny headers held 103 KiB a connection, and redirects that were never read held 1 MiB of the kernel's memory.

**Found by** a tester who attacked every port.

**Cause.** The limit below TLS ended with the handshake, and every later count is above TLS, which holds such a message until it is whole. HTTP had one set of limits for all callers.

**Fix.** On ports and on feeds, TLS may read [only 32 KiB between one piece of data and the next](../../internal/network/trust/ration.go). HTTP callers without a certificate have a server of their own, with 4 KiB of headers and a small send buffer.
A tester of that showed that the cost of headers goes by their lines, so those are limited too. A TLS message that stops just short of the limit still holds 90 KiB, for 10 s.

**Tests.** `TestALargeMessageOfTLSItselfIsNotBufferedAfterTheHandshake`, `TestAProbeWithoutACertificateHasRoomForFewHeaders`, `TestAProbeWithoutACertificateHasRoomForFewLines` and `TestTheKernelHoldsLittleOfTheAnswersThatAProbeDoesNotRead`.

**Cost.** On a node with TLS, a probe with over 4 KiB of headers gets status 431, and one with over 64 lines is hung up on.
