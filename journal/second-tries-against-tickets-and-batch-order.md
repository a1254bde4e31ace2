# Second tries against tickets, and the order of batches

A model that wrote none of them read the fixes for [1530](bugs/1530-handler-that-joins-a-worker.md), [1531](bugs/1531-tickets-lapse-under-overload.md) and [1532](bugs/1532-plain-publish-takes-a-copy-for-each-group.md), and tried them on real processes. No late write landed over an acknowledged one. It found [1610](bugs/1610-load-lands-over-a-batch-in-doubt.md), which has since been fixed: a load could land over a later batch whose answer was lost.

## Go's loads, with cancellations

One publisher mixed bulk batches with later writes and deletes. Two calls in five were cancelled at random or had a short deadline, and a rival forced tickets. Six runs made about 3,600 calls: with no fault, with broken connections, with origin nodes killed and paused, and beside 24 trainers of 32,000 rows. Every row ended with the value of its last acknowledged call, or of a later one. Reads showed a row going back only as in 1610.

The checker at first required versions to rise with the calls. But a load returns the version of the *latest* batch that has published a row, even if that batch's answer came after its error. Three runs raised that alarm, and none did once the checker allowed for both.

## The two other fixes

- **Python.** In 13 handlers that interrupted a large batch, four threads wrote, deleted or were refused. Hosts ended with the right rows.
- **A repeat of a plain `Publish`** was only read. It skips the judge only if its writer, epoch, sequence and fingerprint were published in this term. The ledger then answers from its receipt, or refuses it as late.

## Random runs of a whole cluster

Each had many faults at once, and no reads at the origin meanwhile, since those would refuse a killed trainer's requests. The checker was first mended: its C reader opens new handles on the present relays, and a delete that was served is not taken for a beaten one. It caught all its planted breaches.

| commit | seeds | result |
|---|---|---|
| `5643732c` | 16101, 16102, 16104 to 16108 | passed |
| `5643732c` | 16103 | failed, with two values that "nobody published" |
| `7418e686` | 16109, 16110 | passed |

The failure was the checker's. In both rows an acknowledged write had beaten others that overlapped it. The origin lost power before anybody had read the put-back, and a host then served the winner under the version of a resume. The checker allowed only the last acknowledged value there. It has since learned that case, but no later run met it, and the seed was not played again.

## The audit's rule for put-backs

`964e5449` is right, and only stricter. No frontier is ever at a beaten write's version, so "not found" at a delete's own version shows that it won. Its new case fails without it.

## Leads

- Requests behind a refused one may fill the room for claims with tickets that cannot be spent until that one lands. It might then wait for 10 s. This was not run.
- A request of 262,144 rows gets a ticket only while nobody else has one.
- Whether the audit knows a put-back that is first seen under a resume's version was not tested.
