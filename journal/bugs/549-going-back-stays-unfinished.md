# Going back to an export that ran beside an import stays unfinished

**Fixed.** Found by a model that tested rescues, with a script on the real programs. Its cause, fix and test are those of [525](525-unfinished-filling-refuses-rollbacks.md).
