# A bulk publish outlasted its deadline

**Fixed.** Found by a model that checked a record of clients' requests. With the origin paused, a bulk publish returned 1 s late in Go, and about 3 s late in Python.

**Cause.** Go ended the batch's load under a context of its own. Python gave each request for room 5 s, whatever was left of the timeout.

**Fix.** Those calls end with the caller's deadline, and so does Python's end of the load.

**Tests.** `TestABulkPublishMakesNoCallThatOutlastsItsContext` and `test_a_request_for_room_does_not_outlast_the_timeout`.

**Cost.** Status lists the load of a batch that was given up for 30 s more.
