# 1309: A reader with little time kept using a stalled host

**Fixed.** Found by a model that tested real processes.

**How it showed.** One of two hosts ran for 5 ms in each 300. Rankers that gave a lookup 5 ms, or cancelled it after 8, lost 48% of their lookups in C and 24% in Python. All three now lose under 1%.

**Cause.** A reader learned of a slow host only from a hedge, after 20 ms, or from a timeout of over 5 ms.

**Fix.** A call that its caller [gives up](../../client/given_up.go) counts against its host, if it has had longer than is usual, or the reader's whole usual timeout. That only makes the host the last choice, and sets no limit on its calls, so a false alarm costs little. Any answer clears it.

That alone would lose the one lookup a second that tries the host again, which is every other one for a quiet ranker. So the host is also on trial for a minute: its calls are hedged in half of the time that the caller had.
We did not shorten every hedge to fit its deadline, which would add calls to healthy regions. The finder proposed several times the usual latency as the threshold. That would learn nothing where a host takes 2 ms and a caller allows 5.

A small Go lookup also used to wait 5 ms for one host before it read the others' answers, even past its deadline. It now waits for half of its time.

**Under overload** every host has calls that are given up. Twelve Go readers with a timeout of 100 ms offered 4,000 lookups a second to three starved hosts. In twelve runs each, in turns, `c18d1f92` got a mean of 982 answers a second and the new code 947. Their worst runs were 649 and 641, and their best 1,361 and 1,161. With 15 ms the means of three runs were 366 and 378. The lab's `lookup-overload` needs eight cores, and was not run.

**Tests.** `TestAReaderWhoseCallersGiveUpBeforeTheHedgeLeavesAStalledHost`, `TestACancelCountsAgainstAHostOnlyAfterTheUsualTimeAndUntilItAnswers`, and the first one's twin in `test_reader_scenarios.py`. All were seen to fail without the fix.
