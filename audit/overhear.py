"""Overhears what hosts send to a Python Reader, in gRPC and in ssl, so that the audit need not take its word for a refusal.

This knows nothing of the Reader's code. It misses the calls of other threads, which can only make the audit stricter.
"""

import ssl
import struct
import threading
from collections import defaultdict

import grpc

#: A direct answer begins with the lengths of its values and of its message. See internal/network/direct.
HEADER = struct.Struct("<II")
REFUSED = 2**32 - 1


class Heard(threading.local):
    """What has come to one thread. The audit gives each lookup a thread of its own."""

    def __init__(self):
        self.calls = []
        self.streams = defaultdict(bytearray)

    def statuses(self):
        """Returns each error that a host has sent, as an encoded google.rpc.Status."""
        found = []
        for call in self.calls:
            if call.done() and not call.cancelled():
                found += [value for key, value in call.trailing_metadata() or () if key == "grpc-status-details-bin"]
        for stream in self.streams.values():
            at = 0
            while at + HEADER.size <= len(stream):
                values, message = HEADER.unpack_from(stream, at)
                at += HEADER.size + message + (0 if values == REFUSED else values)
                if values == REFUSED and at <= len(stream):
                    found.append(bytes(stream[at - message : at]))
        return found


heard = Heard()


class OverheardSocket(ssl.SSLSocket):
    def recv(self, *args):
        received = super().recv(*args)
        heard.streams[self] += received
        return received

    def recv_into(self, buffer, *args):
        count = super().recv_into(buffer, *args)
        heard.streams[self] += buffer[:count]
        return count


class Forwarder:
    def __init__(self, inner):
        self.inner = inner

    def __getattr__(self, name):
        return getattr(self.inner, name)


class OverheardLookups(Forwarder):
    def future(self, *args, **options):
        call = self.inner.future(*args, **options)
        heard.calls.append(call)
        return call


class OverheardChannel(Forwarder):
    def unary_unary(self, method, *args, **options):
        calls = self.inner.unary_unary(method, *args, **options)
        return OverheardLookups(calls) if method.startswith("/freshet.v1.LookupService/") else calls


def overhear_all_connections():
    secure_channel = grpc.secure_channel
    grpc.secure_channel = lambda *args, **options: OverheardChannel(secure_channel(*args, **options))
    ssl.SSLContext.sslsocket_class = OverheardSocket
