# A repeat got another version than its original

- **Found by** a model that checked a record of the whole cluster, in a random run.
- **How it showed.** A request that had yielded a row got a version that ended in 008, and its repeat 010, at which the row had another writer's bytes.
- **Cause.** A repeat found the yielded rows from the present ones. A row that had changed since looked as if the request had written it.
- **Fix.** Under [tickets](../tickets.md) a beaten row is answered with the publish's own version, so a repeat needs no record.
- **Test.** `TestABeatenRowIsPutBackUnderTheNextVersionAndItsRetryGetsTheSameAnswer`. It does not compile against the old entries. The finder's script failed before the fix, and passes.
- **What is left.** A publish that yielded under `4783cbfe`, and is repeated after the upgrade, is answered as before.
