# A reader believed a host of any region

**How it showed.** A process with Asia's host certificate listened at the address of a dead host of Europe. A reader of Europe took a row from it that was never published.

**Cause.** Clients checked a certificate's cluster and role, and not its region.

**Fix.** A reader stays with the region of the first relays that answer. The Go client holds every answer and description to the region in the certificate's URI, so existing certificates go on working.
Python's gRPC does not show a client the certificate. So relays and hosts now also have a server name for their region, and the Python reader asks for that.

**Tests.** `TestAReaderBelievesNoHostOfAnotherRegion`, `test_a_reader_believes_no_node_of_another_region`.

**Cost.** Before a Python reader of this release can use a region, its relays and hosts need new certificates: run `freshet certs` again, and copy the folders. The error says so, and no restart is needed.
A reader whose only given address is in a thief's hands from the start still follows that thief's region.

**Found by** the review that made the list of known bugs.
