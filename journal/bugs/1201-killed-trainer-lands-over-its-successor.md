# A killed trainer's late requests replaced its successor's rows

- **Found by** a model that checked a record of the whole cluster. It showed only once the checker's own reads of the origin were left out.
- **How it showed.** With trainers 250 ms and 20 ms from the origin, hosts kept the dead trainer's values in 2 or 3 rows in each of 15 rounds, though the successor had been acknowledged for them.
- **Cause.** One late request overtook the successor's batch. A refused request named no rows, so the dead trainer's next requests were admitted, and the successor's second copy yielded to them.
- **Fix.** [Tickets](../tickets.md). A claim names its rows, and a row goes to the highest rank, whenever it lands.
- **Tests.** `TestARequestThatIsRefusedStillOvertakesOthers`, and `TestWritersThatShareRowsAreOrderedThroughFaults`. With the mutant `refused-request-names-no-row`, the second finds no order that explains a row. The audit's scenario `killed-trainers` makes no reads of the origin.
