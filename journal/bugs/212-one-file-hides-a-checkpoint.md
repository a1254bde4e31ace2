# One file hides the rest of a folder's checkpoint

**Fixed.**

**Found by.** A model that tested imports of files as other programs leave them.

**How it showed.** A safetensors file beside `.distcp` files was imported alone, and an old `model.safetensors` beside a newer `pytorch_model.bin`.

**Cause.** The first format that was found won, and nothing named the rest.

**Fix.** A folder of both formats is refused, and `.metadata` can be named. So is a newer pickle that may be a model. Notes name every other file and tensor that is left out (`snapshot/leftout.go`).

**Test.** `TestAFolderOfTwoSavesOrHalfOfOneIsRefused`, `TestAnImportNamesAllThatItLeavesOut`.
