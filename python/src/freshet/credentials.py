"""Mutual TLS, from a folder that `freshet certs` made."""

import contextlib
import os
from pathlib import Path
from typing import TypeAlias

import grpc

Folder: TypeAlias = str | os.PathLike[str]


class Credentials:
    """As in the freshet command, the folder defaults to $FRESHET_TLS, and without one there is no TLS."""

    def __init__(self, folder: Folder | None) -> None:
        self._folder = folder or os.environ.get("FRESHET_TLS")
        self._files: list[bytes] = []
        self._current: grpc.ChannelCredentials | None = None
        try:
            self._read()
        except OSError as error:
            raise ValueError(f"tls: {error}: give a folder that `freshet certs` made, such as certs/trainer") from None

    def current(self) -> grpc.ChannelCredentials | None:
        """Returns the same object until the files are renewed."""
        with contextlib.suppress(OSError):  # in the middle of a renewal
            self._read()
        return self._current

    def _read(self) -> None:
        if self._folder:
            files = [Path(self._folder, name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")]
            if files != self._files:
                self._current, self._files = grpc.ssl_channel_credentials(*files), files
