# A group on two voters raised no warning

**Fixed.** Found by a model that tested what the documents admit. Once the dead nodes were out of the file, status said that all was well.

**Cause.** No warning counted a group's members.

**Fix.** The warning `few_voters`, unless `origin_down` or `member_waiting` says it already. A move still has two voters for two commits; `group/move.go` says why.

**Test.** `TestANodeThatKeepsOnlyAFolderOfAGroupIsNotWaitedFor` had such a group, and demanded no warning of it. It now demands this one.
