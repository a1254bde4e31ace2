# A monitor that read no metrics held a megabyte for each connection

**How it showed.** 300 connections asked for `/metrics` with gzip, again and again, and read nothing. An origin node went from 32 to 318 MiB.

**Found by** a tester who attacked every port.

**Cause.** The handler wrote straight to the connection, so it kept all that it had gathered, and its compressor, while that was stuck.

**Fix.** Two answers at a time are [made in memory](../../internal/network/port/metrics.go), and sent afterwards. The kernel's send buffer is 64 KiB for all HTTP under TLS but an origin node's.

**Test.** `TestMetricsThatAreNotReadHoldLittleMemory`.

**Cost.** A scrape may wait for others.
