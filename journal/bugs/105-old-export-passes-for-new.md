# After a brief error, an export passes an old snapshot off as new

**Fixed.**

**Found by.** Two models, which tested restores and imports.

**How it showed.** A store answered 503 three times. The export exited 0, with none of the new rows.

**Cause.** Any error in opening the manifest was taken for its absence, so the old files were inherited.

**Fix.** Only `fs.ErrNotExist` means absent. The same mistake let an unfinished export pass for plain files, let named files escape their index, and called an unreadable file no safetensors file. Those are mended too.

**Test.** `TestAnErrorDoesNotPassAnOldExportOffAsNew`.
