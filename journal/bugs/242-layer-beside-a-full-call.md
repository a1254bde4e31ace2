# A large Go lookup failed if it also named a small layer

**Fixed.** Found by a model that tested the clients: 6 of 6, with 80 MB of rows and a layer of 4 KB.

**Cause.** The layer counted as no bytes, and rows filled the rest of its call.

**Fix.** Each dense table has a call of its own, as in Python.

**Cost.** One more call to the host that has the layer.

**Test.** `TestLayersShareNoCallWithRowsThatMayFillIt`.
