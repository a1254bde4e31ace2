# 1428: `flush` and `close` succeeded although a mirrored table had been dropped

**Fixed.** A model that tested the clients found it.

**Symptom.** A frozen table was dropped under its mirror. `close` succeeded, and hosts had none of its rows.

**Cause.** A flush compares the model with what the mirror has published, and asked the origin only about imports.

**Fix.** A drop takes the table's receipt away, so a flush also raises if that is gone.

**Test.** `test_a_flush_raises_once_a_table_has_been_dropped`. Without the fix it raised nothing.
