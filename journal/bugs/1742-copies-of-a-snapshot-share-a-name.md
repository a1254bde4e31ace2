# 1742: Rankers that were restored from one snapshot looked like a freeze

**Fixed.** Found by a model that tested [the callers' uptimes](../callers-uptime.md), which had caused it.

- **How it showed.** A Python process imported the client, and forked two rankers whose monotonic clocks were ten minutes apart, by time namespaces. That stood in for two restores, and no real snapshot was taken. The ranker with the higher uptime made 25 lookups in 10 s, each of over 100 ms, and the other 180. With equal clocks they made 166 and 169.
- **Cause.** Both had one `caller_id`. Each call with the higher uptime looked like a new freeze, and waited for the next mark. On a full link it would be refused.
- **Fix.** A restored process finds its wall clock stepped ahead of its uptime. The Go and Python clients then take a new name, at a step of a second or more. A step back keeps the name, since that is what could hide a freeze. The two rankers then made 181 and 180 lookups.
- **Cost.** A caller whose clock NTP steps ahead is new to its hosts. If they were frozen just then, only its wall clock shows it, as before callers had names.
- **Not chosen.** The host could add the caller's address to the name, but copies on one machine share that, and a caller behind NAT can lose it in a freeze.
- **Tests.** `TestAProcessTakesANewNameOnlyWhenItMayHaveBeenRestoredFromASnapshot` and `test_a_process_takes_a_new_name_only_when_it_may_have_been_restored_from_a_snapshot`. Each failed with the new name left out.
