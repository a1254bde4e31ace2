# An overloaded origin took no dense layer

**Fixed.** No answer was wrong. It came with [the window's credit](../overload-and-the-price-of-a-row.md#the-loops), in `ce7710a2`.

**Found by** a model that [tested that change](../tries-against-the-short-window.md). Three origin nodes shared one core, 300 trainers offered more than they took, and eight more each published a layer of 2 MB, with no deadline.

**How it showed.** Six of the eight had no layer acknowledged in 31 s, and the other two none in the last 18 s. In another run a layer with a deadline of 20 s failed.
It showed only while the window of the layer's leader was full. On `bbf1eae2` a layer took at most 4.1 s, though there the window hardly filled under this load.

**Cause.** A stream earns 128 KiB each time that it waits through the window's line, and a layer counts for 1 MiB. So it waited eight times, for about 3 s each. A request expires after 10 s, and its client then ends the silent stream, which loses the credit.

**Fix.** A message owes at most one quantum for each of its requests. The throttle is still paid for all its bytes. In the same run, all eight layers were then acknowledged again and again, within 6 s.

**What it costs.** A stream of large requests gets up to eight times the bytes of another, as it did before the credit. A message of two large parts still waits twice: a batch of 10,000 rows took up to 10 s, where `bbf1eae2` took 4.4.

**Test.** `TestALayerWaitsThroughAFullWindowsLineOnce` fails without the cap, and without the payment. `TestAFullWindowGivesStreamsEqualBytesWhateverTheirMessages` now says that its messages have parts of 13 KiB, and asserts what it did.
