"""Keeps a forked child from using its parent's clients."""

import os

from freshet.errors import FreshetError


class Owner:
    """The process that made a client. A child has a copy of the client, but none of its threads."""

    def __init__(self) -> None:
        self._process = os.getpid()

    def is_elsewhere(self) -> bool:
        return os.getpid() != self._process

    def check(self, client: str) -> None:
        if self.is_elsewhere():
            raise FreshetError(
                f"this {client} was made before a fork, and works only in the parent: "
                "make one in a process that was started with the method `spawn`"
            )
