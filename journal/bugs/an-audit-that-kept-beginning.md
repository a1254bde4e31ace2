# An audit that kept beginning

`freshet verify` once failed to return on an origin that was short of CPU; see [the audit's runs](../runs-of-the-audit.md). That run has not been reproduced. One way for it to happen was found by reading.

While an audit was wanted, a leader began a new round of digests 2 s after it had ended the last. The audit ends when another member has a digest of the latest round. So it never ended if both others were over 2 s slower.
`TestAnAuditEndsThoughTheOtherMembersAreSlow` delays their digests by 6 s, and no audit ended in 30 s.

The leader now repeats an audit's round only after 10 s, and the test passes. The cost is that a round whose entry was lost is repeated 8 s later than before.
Members that are always over 10 s slower would still keep an audit from ending. Doubling the pause would cover them, but needs more state.
