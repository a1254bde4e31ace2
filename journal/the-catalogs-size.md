# The catalog never outgrows what carries it

## The problem

The manual allows 10,000 tables, and their receipts with TorchRec's options take 4.5 MB. A frame holds 2 MiB ([1220](bugs/1220-receipts-outgrow-a-frame.md)).
Any limit on the present size also fails at the worst moment, since a rollback and a trainer's restart each make the catalog a little larger.

## The rule

The limits are on the parts: 10,000 tables, 256 bytes of options with five earlier sets, 1,024 points, and 4 MiB of unfinished loads, beyond which only a further import is refused.
A test builds the catalog with all of those at once, and begins a rollback and a trainer in it. That leaves over 4 MiB of `MaxBytes`, which is 44 MiB. Any edit beyond that is refused.

| carrier | its limit | how the catalog fits |
|---|---|---|
| a frame | 2 MiB | All but the last 64 KiB go ahead in parts, while the frame and its rows are held back. The same goes for one that is handed back up. |
| a log entry | 96 MiB | It goes whole. |
| a poll of origin nodes | 96 MiB | The answer has the recorded catalog, the file's, and lost ones up to 44 MiB. It used to have all eight. |
| answers to `Describe` and `ListReceipts` | 96 MiB in the Go and Python clients | They have only the present options. |
| a request, such as `RecordLoad` | 8 MiB, and it was 1 MiB | It takes under 7 MB. I had missed this one, until a load of 10,000 tables failed with "context canceled". |
| a relay's file, and a group's image | none that it nears | They are written in pieces. |

## Options

| option | outcome |
|---|---|
| Store each set of options once | By arithmetic, eight releases of 1,250 tables would take 1 MB, but one of 10,000 would still not fit. Not built. |
| Reserve a receipt's bytes when its table is created | A frame would then hold about 800 tables. Not built. |
| Allow longer frames | Any peer could have a node allocate 44 MiB with one header, and a thin link would be silent for minutes. Not built. |
| Cut any long frame into parts | A relay looks for seals in a frame before it decodes it, and parts would hide them. Not built. |
| **Send the catalog's leading bytes ahead** | Chosen. The parts are slices of the one encoded catalog, so 500 hosts cost a relay no 500 copies. |

## Cost

With 10,000 tables in one release, or in eight, the catalog took 4.4 MB. A trainer's two calls then took 5 to 10 s together, and a rollback 9 to 15 s, with six nodes on four overloaded cores.
A third of the origin's time went into encoding the catalog, mostly to look for flipped bits, and a sixth into decoding it in each group. A node's groups now share one decoded catalog, which is checked once. That gain was not measured.

Each load's beginning and end still send the whole catalog over every connection, and rows wait behind it. Between sites it is deflated against the one before, but that dictionary has only 32 KiB.
Sending only what has changed would be the next step. No ping leaves among the parts.
