"""Mutual TLS, from a folder that `freshet certs` made."""

import os
import ssl
from pathlib import Path
from typing import TypeAlias

import grpc

from freshet.certificate_trouble import TroubleWatch

Folder: TypeAlias = str | os.PathLike[str]


class Credentials:
    """As in the freshet command, the folder defaults to $FRESHET_TLS, and without one there is no TLS."""

    def __init__(self, folder: Folder | None) -> None:
        #: The same files as current has, for connections that are not gRPC's. None without TLS.
        self.context: ssl.SSLContext | None = None
        self._files: list[bytes] = []
        self._current: grpc.ChannelCredentials | None = None
        try:
            #: It is absolute, since the program may change its working folder. None without TLS.
            self.folder = _choose(folder)
            self._read()
        except OSError as error:
            raise ValueError(f"tls: {error}: give a folder that `freshet certs` made, such as certs/trainer") from None
        self._watch = TroubleWatch(self.folder) if self.folder else None
        self.watch()

    def current(self) -> grpc.ChannelCredentials | None:
        """Returns the same object until the files are renewed."""
        refusal = None
        try:
            self._read()
        except OSError as error:  # as in the middle of a renewal
            refusal = error
        if self._watch and self._watch.is_due():
            authorities, _, certificate = self._files
            self._watch.look(certificate, authorities, refusal)
        return self._current

    def watch(self) -> None:
        """Logs a warning if the certificate is about to end, or the folder cannot be read again. Call it often."""
        if self._watch and self._watch.is_due():
            self.current()

    def _read(self) -> None:
        if self.folder:
            paths = [self.folder / name for name in ("ca.crt", "tls.key", "tls.crt")]
            files = [path.read_bytes() for path in paths]
            if files != self._files:
                self.context = _check(paths, files)
                self._current, self._files = grpc.ssl_channel_credentials(*files), files


def _choose(given: Folder | None) -> Path | None:
    """Refuses an empty name, which an unset variable leaves behind. It must not pass for a wish to do without TLS."""
    folder = os.environ.get("FRESHET_TLS") if given is None else given
    if isinstance(folder, str) and not folder.strip():
        source = "FRESHET_TLS" if given is None else "tls"
        raise ValueError(f'{source} is empty: give a folder that `freshet certs` made, or "off" for no TLS')
    return None if folder is None or folder == "off" else Path(folder).absolute()


def _check(paths: list[Path], files: list[bytes]) -> ssl.SSLContext:
    """Raises OSError for files that are cut short or do not belong together. gRPC would abort the process."""
    authority, key, certificate = paths
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(authority)
    context.load_cert_chain(certificate, key, password="")
    if [path.read_bytes() for path in paths] != files:
        raise OSError(f"the files in {authority.parent} are being written")
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_alpn_protocols(["freshet-lookup/1"])
    return context
