# 1307: A Python reader took all of its process's descriptors

**Fixed.** Found by a model that tested real processes.

**How it showed.** With a limit of 1,024, 72 hosts and 20 threads, a ranker could not open a file in 50 of 85 tries.

**Cause.** A reader kept up to 16 direct connections to each host, with no limit on their sum. Go had the same rule. It raises the soft limit, so there it took a hard limit of 1,024.

**Fix.** All the direct connections of a process, with those being dialled, get a quarter of its limit. Other calls go by gRPC, which has one connection to each host. So 456 hosts take at most 712 of 1,024 descriptors, and the relays a few more.

A plain total would let the first 16 hosts take it all. So a pool that has n connections must leave n/32 of the share to the others, which gives each of 72 hosts three or four. Dividing the share by the number of pools would also count those that are never used.

**Cost.** At that limit more calls go by gRPC, which is slower. The C library went on raising the soft limit at its first call, until [1950](1950-library-raises-the-limit-on-descriptors.md).

**Tests.** `TestAFullRegionTakesAQuarterOfTheDescriptorsAndGivesThemBack`, and its twin in `test_direct.py`. Both were seen to fail without the rule.
