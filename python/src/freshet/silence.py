"""How long an origin node may say nothing before it is dialled afresh."""

#: For a node that was answering promptly. After a cut, TCP can take far longer to try again.
SILENCE = 4.0
_LONGEST_SILENCE = 20.0
#: This applies until the first answer. It is as long as a node allows.
_HANDSHAKE_TIMEOUT = 10.0


class SilenceLimit:
    """It follows a node's pace, as TCP's retransmission timeout follows the round trip.

    A busy node falls silent by degrees, and dialling it afresh would only make it busier. A cut comes all at once.
    A node speaks once a second. After a gap of 3 s it is allowed 12, which shrinks by a tenth with each prompt answer.
    """

    def __init__(self) -> None:
        self.seconds = _HANDSHAKE_TIMEOUT
        self._longest_gap = 0.0

    def note_answer(self, gap: float) -> None:
        self._longest_gap = max(gap, 0.9 * self._longest_gap)
        self.seconds = min(max(4 * self._longest_gap, SILENCE), _LONGEST_SILENCE)
