# Overload and the price of a row

**The problem.** [The window and the throttle](an-origin-that-does-not-collapse.md) ended the collapse, but an overloaded origin still paid half as much again for a row, and rows waited up to 10 s.

## The loops

| loop | remedy |
|---|---|
| `auto` fitted its grid to the rate that got through, so the link was nearly full at any rate | Once rows are rounded, it plans for a third more while trainers are held back |
| Half a second's work stood in line for the cores with the senders | A window of a tenth of a second, once the feeds are behind |
| The throttle slowed one node at a time, and a batch needs them all | The short window mostly keeps it from acting, and gives each node the same fixed part |
