"""Addresses as people type them, and the last answers for their names. internal/network/reach does the same in Go."""

import contextlib
import ipaddress
import re
import socket
import threading
from collections.abc import Sequence

#: How long a lookup is waited for. A resolver that is well takes less.
_PATIENCE = 0.2
_ADDRESS = re.compile(r"(?:\[(?P<bracketed>[^\[\]]*)\]|(?P<host>[^:\[\]]*)):(?P<port>[0-9]+)")
_HOST_NAME = re.compile(r"([A-Za-z0-9_-]+\.)*[A-Za-z0-9_-]*[A-Za-z][A-Za-z0-9_-]*\.?")


def list_addresses(addresses: str | Sequence[str]) -> list[str]:
    """A text may have several, with commas, semicolons or white space between them, and in quotes or brackets."""
    listed: list[str] = []
    for typed in [addresses] if isinstance(addresses, str) else addresses:
        text = typed.strip()
        if text.startswith("[") and text.endswith("]") and not _is_ip(text[1:-1]):
            text = text[1:-1]
        if "$" in text or "{{" in text:
            raise ValueError(f"{text!r} has a variable that nothing has expanded: put its value in its place")
        listed += map(_checked, re.findall(r"""[^\s,;"']+""", text))
    if not listed:
        raise ValueError(f"addresses are {addresses!r}: give at least one, as HOST:PORT")
    return list(dict.fromkeys(listed))


def _checked(address: str) -> str:
    parts = _ADDRESS.fullmatch(address)
    if not parts or not 0 < int(parts["port"]) < 2**16:
        raise ValueError(f"{address!r} is not an address: write HOST:PORT, such as 10.0.0.1:7400")
    host = parts["bracketed"] or parts["host"]
    if not host:
        return f"localhost:{parts['port']}"
    if not _is_ip(host) and not _HOST_NAME.fullmatch(host):
        raise ValueError(f"{host!r} is neither an IP address nor a host's name: check its spelling")
    return address


def _is_ip(text: str) -> bool:
    try:
        ipaddress.ip_address(text)
    except ValueError:
        return False
    return True


class Names:
    """Keeps the last answer for each name, as a target for gRPC, which forgets it with each channel.

    So a client that has reached a node reaches it again while the name servers are slow or down.
    Each address may be looked up by one thread at a time, and read by any.
    """

    def __init__(self) -> None:
        self._targets: dict[str, str] = {}
        self._lookups: dict[str, threading.Thread] = {}

    def last(self, address: str) -> str | None:
        return self._targets.get(address)

    def look_up(self, address: str) -> str | None:
        """Returns a fresh answer if that comes soon, or else the last. A slow lookup goes on, for the next call."""
        host, _, port = address.rpartition(":")
        running = address in self._lookups and self._lookups[address].is_alive()
        if not running and not _is_ip(host.strip("[]")):
            lookup = threading.Thread(target=self._ask, args=[address, host, port], name="freshet-name", daemon=True)
            with contextlib.suppress(RuntimeError):  # No thread can start for now.
                lookup.start()
                self._lookups[address] = lookup
                lookup.join(_PATIENCE)
        return self.last(address)

    def _ask(self, address: str, host: str, port: str) -> None:
        try:
            found = [str(answer[4][0]) for answer in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)]
        except (OSError, UnicodeError) as error:
            if error.args[:1] == (socket.EAI_NONAME,):  # Only a name server's word ends an answer, not its silence.
                self._targets.pop(address, None)
            return
        if any(":" in ip for ip in found):  # A target has one family, so IPv4 addresses are mapped.
            ips = ",".join(f"[{ip if ':' in ip else '::ffff:' + ip}]:{port}" for ip in found)
            self._targets[address] = f"ipv6:{ips}"
        else:
            self._targets[address] = "ipv4:" + ",".join(f"{ip}:{port}" for ip in found)
