# A region that is put back goes live on another's canary, or before it is ready

**Fixed.** Found by a model that tested the fixes of releases, with a script on the real programs. Its cause, fix and test are those of [530](530-put-back-loses-its-switch.md).
