"""Paces a client's first dials by how fast nodes answer.

If a thousand trainers each began all their handshakes at once, those would share the nodes' cores, pass their timeouts
together, and begin again.
"""

#: How many dials may follow the latest that has ended.
_AHEAD = 4


class DialWindow:
    """It moves with the latest dial that has ended, so a node that never answers takes no place in it.

    Once dial 2 has ended, dials up to 6 may begin, whatever has become of 0 and 1.
    """

    def __init__(self) -> None:
        self._latest_ended = -1

    def may_begin(self, place: int) -> bool:
        return place <= self._latest_ended + _AHEAD

    def end(self, place: int) -> None:
        """The node has answered, or the dial has failed."""
        self._latest_ended = max(self._latest_ended, place)
