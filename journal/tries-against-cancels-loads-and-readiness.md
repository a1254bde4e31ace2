# Tries against cancels, held loads and an origin node's readiness

A model that had not written them tested the fixes of 1305 to 1309, 1311, 1844 and 1890, on real processes that shared three cores. It found no loss and no wrong answer. It found and fixed one crash, [1950](bugs/1950-library-raises-the-limit-on-descriptors.md).

## What held

**Readiness (1890).** Four clusters, one of them with five origin nodes, had 119 random rounds of kills, stops, stalls and cuts between origin nodes, under publishes. A relay was down in about half of them.

- Every first start was ready within 3.2 s, and every healed cluster within 3.9 s.
- With one node left dead, the new rule kept no other unready for over 2.8 s.
- It keeps a node unready for as long as three things hold: that node has restarted, the other two are cut off from each other, and a relay is down. Publishes are held then too, and `freshet status` names the relay and the cut. All were ready within 2 s of the cut's end. With every relay up, the rule held the node for about 3 s.
- Six rolling restarts beside a stall, three of them with a relay down, held no publish afterwards. An emptied node and a drained one became ready.
- The chart was only read. It starts all origin nodes at once and publishes the addresses of unready ones, so no start waits for readiness.

**The order of batches (1844).** In Go and in Python, a paced load of 70,000 unsorted ids from the whole range ran beside a trainer on the same publisher, which wrote and deleted both the load's ids and others. Go's load had deletes too. An origin node was killed every few seconds. In three runs of each, all 90,000 ids ended as they should.

**Cancels (1308, 1309, 1311).** A Go reader made 9,739 calls of `LookupInto`, of 1 to 300,000 rows, into dirty buffers, while hosts were stalled and killed. Three quarters had an early deadline, a cancel or a discard. Every row that was marked as answered was right, and every other was cleared, unless it had been discarded. None of the 2,370 patient lookups failed.

**The C library (1305 to 1307).** It served with `GOMAXPROCS` at 1 and at 200. With its key removed it warned, and it survived that with standard error closed or a broken pipe. Four readers with 64 threads and 12 hosts took at most 95 of 128 descriptors, and failed none of 12,521 lookups through a host's restart.

**The finders' scripts** of 1301, 1302 and 1304 pass.

## The tests

- `test_a_program_at_its_limit_on_threads_gets_rows_or_an_error` is stricter than it was, since it now wants rows, or one named error and then a recovery. Both cases fail on the library of `c18d1f92`.
- `test_a_cpp_ranker_answers_the_requests_that_it_has_when_it_is_told_to_stop` fails on the ranker of `c18d1f92`.
- Both cases of `test_a_lookup_of_many_calls_moves_to_another_copy` fail if Python passes no rows on to another host.
- `overload_test.go` and `validity_test.go` only gained a context, and assert what they did.

The limit of four live hosts, and cancels of over 5 ms, were missing from the known issues. They are there now, and the first has an expected failure.

## A wrong guess

One run seemed to leave a cluster without a leader for good. The script had stopped a replaced node without draining it, and then restarted a second. With `freshet drain`, as the manual says, it held.

## Leads

- A cut between just two origin nodes makes both fail `/readyz` if each leads a group of the other's, though publishes go on. That rule is older than 1890.
- The new reason in `/readyz` does not say that the other two members cannot reach each other.
- A program that has closed descriptor 2 and reused it gets a certificate's warning in that file or socket. The library's README says to keep it open.
- Not tried: a machine of over 32 cores, Python under frequent cancels, overloaded hosts, and a real Kubernetes.
