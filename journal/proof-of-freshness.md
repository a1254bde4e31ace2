# Marks travel apart from the frontier

**The problem.** A host must prove that its frontier is at most 15 minutes old, with no wall clock. That frontier is
usually ten minutes old, so the proof is about something that happened ten minutes ago.

1. *Read the version as a time.* Versions do look like times, but a leader's clock can jump by hours.
2. *The sender says how old the frontier is.* Simple, and our first design. But a leader that restarted, or a relay that
   just took over, did not see that moment and cannot date it. Hosts would run out of proof five minutes later,
   with every row arriving on time.
3. **Send marks as they are made, and let each receiver keep them.** A mark says that nothing above version V had been
   published at time T. The receiver has the mark for a version long before its frontier gets there, so it does not
   matter who feeds it by then. A node that restarts gets the older marks from whoever feeds it.

We chose 3. It costs about 30 bytes for each partition and ping, and 16 KB of memory for each partition.

It gave one thing for free. A restarted node must not answer until it holds all that it may have served. The safe test for
that is "my frontier has a mark that is later than my start", which is one comparison.

**Margins.** A host refuses at 99% of the bound, which leaves 9 s for the answer to travel, and returns at 96%, so that
it does not flap. Ages are stretched by 0.1% at each hop for the drift between clocks.

**A wrong guess.** To bound the timeline we first dropped every other mark of its older half, expecting precision to fall
gently with age. A test over a week showed that nothing older than an hour survived. Marks are now kept a fixed share of their age apart.
