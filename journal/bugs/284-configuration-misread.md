# Parts of a configuration were misread in silence

**Fixed.**

**Found by** a model that tested guards, status and deployment.

**How it showed.** All after a second `---` was ignored, `1,5GB` was 15 GB, and `max_norm: Off` was refused.

**Cause.** One library reads only the first document, and another drops commas.

**Fix.** A second document and a comma are refused. `off` may have capitals. The cost is that `1,500MB`, which was read rightly, is refused too.

**Tests.** `TestAFileIsReadWholeAndAsMeantOrRefused`.
