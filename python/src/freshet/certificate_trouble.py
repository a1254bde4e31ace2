"""Warns before a client's certificate stops it. internal/network/trust/watch.go has the same rules, and the reasons."""

import logging
import math
import re
import ssl
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

_log = logging.getLogger("freshet")

_LOOK_EVERY = 10.0
#: How often the same trouble is reported.
_REMIND_EVERY = 3600.0
_WARN_BEFORE = timedelta(days=14)
#: A certificate with a short life is trouble only in the last of so many parts of it.
_PARTS_OF_A_LIFE = 6
#: How long before its making a certificate from `freshet certs` begins.
_BACKDATING = timedelta(days=7)
_PEM = re.compile(f"{ssl.PEM_HEADER}.*?{ssl.PEM_FOOTER}", re.DOTALL)
#: A certificate's validity is its first two times in a row. In DER each has a year of two digits, or of four from 2050.
_VALIDITY = re.compile(rb"(?:\x17\x0d|\x18\x0f)(\d{12,14})Z(?:\x17\x0d|\x18\x0f)(\d{12,14})Z")


class TroubleWatch:
    """Two threads that look at once may report the same trouble twice."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._looked_at = self._reported_at = -math.inf
        self._was_refused = False  # at the last look. One look may find the folder half copied.
        self._reported = ""

    def is_due(self) -> bool:
        return time.monotonic() - self._looked_at >= _LOOK_EVERY

    def look(self, certificate: bytes, authorities: bytes, refusal: OSError | None) -> None:
        """Takes the files that are in use, and why the folder's present ones are not."""
        self._looked_at = now = time.monotonic()
        troubles = []
        if end := _near_end(certificate, authorities):
            troubles.append(f"its certificate ends on {end:%Y-%m-%d}: renew it with `freshet certs`")
        if refusal and self._was_refused:
            troubles.append(f"the folder cannot be read again: {refusal}")
        self._was_refused, trouble = refusal is not None, "; ".join(troubles)
        if trouble and (trouble != self._reported or now - self._reported_at >= _REMIND_EVERY):
            self._reported, self._reported_at = trouble, now
            _log.warning(
                "this client will be unable to connect unless its certificate in %s is renewed: %s",
                self._folder,
                trouble,
            )


def _near_end(certificate: bytes, authorities: bytes) -> datetime | None:
    """The end of the certificate, or that of its last authority, if that is near."""
    for start, own_end in _validities(certificate)[:1]:
        life = own_end - start
        margin = min(_WARN_BEFORE, (life - _BACKDATING if life > _BACKDATING else life) / _PARTS_OF_A_LIFE)
        end = min(own_end, max((end for _, end in _validities(authorities)), default=own_end))
        if end.timestamp() - time.time() < margin.total_seconds():
            return end
    return None


def _validities(pem: bytes) -> list[tuple[datetime, datetime]]:
    """The standard library decodes only a peer's certificate."""
    found = (_VALIDITY.search(ssl.PEM_cert_to_DER_cert(each)) for each in _PEM.findall(pem.decode("latin-1")))
    return [(_moment(times[1]), _moment(times[2])) for times in found if times]


def _moment(digits: bytes) -> datetime:
    century = "" if len(digits) == 14 else "19" if digits >= b"50" else "20"
    return datetime.strptime(century + digits.decode(), "%Y%m%d%H%M%S").replace(tzinfo=UTC)
