# An import stopped halfway when a `latest` link moved

**Fixed.** Found by a model that tried other systems' failures on Freshet.

**How it showed.** The next save ended during the import of `checkpoints/latest`, and the link moved. The import failed with "it has changed since it was checked". Hosts served 458,752 rows of one save and 1,541,248 of the one before.

**Cause.** Each chunk opened its file again by the path that was given.

**Fix.** An import follows each link once. It resolves the folders before it lists them, and each file when it first opens it. A file keeps its given name for everything else, since Hugging Face's cache links names that mean something to blobs that do not.
Resolving links does not help when a trainer deletes its old saves, or renames a folder into place. So the import also holds its files open, up to a quarter of its descriptors. Any further files are opened by their resolved paths.

**What is left.** A file that is written over in place, or an object that is replaced in S3, still stops the import. Its checked bytes are gone.

**Tests.** `TestAnImportReadsTheFilesThatItChecked`, all six of whose cases failed without the fix, and `TestAFileThatIsHeldOpenAndWrittenToIsRefused`.
