# `merge` undoes the rows that a resumed mirror found right

**Fixed.** Found by a model that tested rescues, with a script on the real programs. The mirror had attached after an override. Its cause, fix and test are those of [520](520-merge-undoes-an-import.md).
