# Groups move in a storm when trainers start at their full rate

**Open.** No row was wrong, and no host refused for it. The bound was 60 s.

- **Found by** [run 8](../the-full-rate.md#run-8-fresh-once-it-has-settled) on separate machines.
- **How it showed.** In the first minute the 96 groups changed their leaders 83 times. Hosts' oldest frontiers were over 10 s old for most of it, and the links were only 64 to 74% used. Run 7, on quicker machines, had 19 moves and was level after 15 s.
- **Cause, as read from the records.** Rows are exact until `auto` has chosen, and memory is new, so every node is nearly full in the first seconds. Nine nodes then found their machines slow within 3 s, and gave up groups. Their heirs came to lead seven to ten groups, where the mean is four.
  A group that has moved sends from a backlog, which costs more CPU than shared blocks. So the heirs fell behind, and some found themselves slow in turn, though they lost under 5% of their time. Nodes also took groups back early and gave them up again.
- **No fix was tried.** We have not reproduced it on one machine, and a change to the verdicts without that was [a regression once](../the-full-rate.md#run-6-no-better-on-worse-machines).
- **To try.** An heir whose own feeds are behind should take no group. A node should not judge its speed until `auto` has chosen.
- **Test.** None but `three-million.yaml`.
