# A Python publish that Ctrl-C had ended landed over later rows

**Fixed.** Found by a model that tested the clients: after SIGINT during an election, hosts ended with the interrupted value in 9 tries of 10, over another writer's acknowledged rows.

**Cause.** The exception left `publish` at once. Its parts stayed in their lanes, and were sent again with new expiries until their deadline.

**Fix.** Any exception in `publish`, `delete`, `submit` or `Receipt.wait` brings the batch's deadline forward to now, and is held back until each copy that was sent is answered or has expired. That reuses the path of a timeout. A second interrupt does not cut the wait short. A `TimeoutError` from a handler used to be swallowed, and now comes through.

We considered the mirror's `withdrawn` event, as the report proposed. It sends a cancellation for each part and retries those without end, which expiry makes needless.

**Cost.** While the origin does not answer, Ctrl-C takes up to 10 s, or longer on a path that has proved slower. An interrupted `wait` cannot be resumed. See also [233](233-interrupted-lookups.md).

**Test.** `test_an_interrupted_publish_does_not_land_late`.
