# From S3, an import keeps memory, ignores Ctrl-C and misses the region, and `salvage` reads no export

**Fixed.**

**Found by.** A model that read the code beside that of its libraries.

**How it showed.** By reading: 64 KiB stayed for each file, a stalled request held for ten minutes, and a 301 was an error.

**Cause.** A closed object kept its last range. Requests had a context of their own. `--data` took only local paths.

**Fix.** Closing frees the range, a signal ends all requests, a refusal that names another region is followed, and `--data` takes `s3://`.

**Test.** `TestAClosedObjectKeepsNoBytes`, `TestAnInterruptEndsAStalledRequest`, `TestABucketIsFoundInItsOwnRegion`, against a fake store.
