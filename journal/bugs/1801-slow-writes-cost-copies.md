# A node with slow writes gives up copies for no gain while a group needs it

- **Found by** the model that wrote [the change](../slow-followers-give-way.md), which foresaw it. Another then limited two disks of five, which share a group, to 24 operations a second.
- **How it showed.** After 35 s, four of the five groups had a member that was over 2,000 entries behind. On `bbf1eae2` none was over 31 behind. The shared group gained nothing: its worst lag in each 5 s was 0.8 to 1.2 s once it had settled, against 0.5 to 1.0. When a sound node was then killed, publishes waited for 5.4 s, against 2.2. That wait should grow with the backlog.
- **Cause.** The node goes by time alone. Its needed appends stay late however little else it does, so its rate stays at the floor.
- **Why it is open.** A disk whose needed groups alone are more than it can carry looks the same, and there any other work does harm. Telling the two apart needs a trial at a higher rate, or a model of a write's time by its size. Neither was built, since neither could have been measured in the time that was left.
- **Test.** `TestANodeWithSlowWritesKeepsItsCopiesCurrentWhileAGroupNeedsIt` is expected to fail.
