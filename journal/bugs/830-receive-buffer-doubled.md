# A link's receive buffer doubled each time that it was released

**Fixed.** Found by a model that compared our calls with the kernel's `tcp_set_rcvlowat`.

- **How it showed.** A connection whose buffer had been made small and released eight times had the kernel's limit of 32 MiB. No budget was broken, but the kernel could hold that much for each connection.
- **Cause.** `releaseBuffer` gave `SO_RCVLOWAT` the buffer's earlier size. The option takes a window, and the kernel makes about twice as much room.
- **Fix.** The mark starts at a quarter of the size, and is scaled by the size that it brings.
- **Rejected.** Passing half is right only while the kernel's ratio of window to memory is a half. Since Linux 6.6 it measures that ratio from the packets, so the buffer could come back too small, and then never grow.
- **Test.** `TestABufferThatWasSmallForAWhileGetsItsWindowAndItsSizeBack`, which failed first with 32 MiB against 2. It ran on one kernel.
