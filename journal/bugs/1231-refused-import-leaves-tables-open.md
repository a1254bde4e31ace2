# An import that a rollback shut out left its tables open, and a killed one raised no warning

- **Who found it.** A model that tested loads and releases.
- **How it showed.** An import ran while the writers were stopped. It changed no row, but a later rollback was refused as "still being filled". And 40 s after a first import was killed, hosts refused its table while status said "All is well".
- **Cause.** A beginning was not checked against the stop. Status took every import or trainer on record for one that was running.
- **Fix.** The origin refuses the beginning, with the error that its publishes would get. Status warns of a live table that hosts refuse, once its load has added no row to the leader's partitions for 30 s.
- **Cost.** A first load that is merely held up for so long raises the same warning, which tells the operator to wait or to run it again. Hosts do refuse the table meanwhile.
- **Tests.** `TestAnImportThatARollbackShutsOutOpensNoTable` got no refusal of a trainer's beginning without the first fix. `TestAFirstLoadHasStalledOnceItAddsNoRows` covers the timing of the warning.
