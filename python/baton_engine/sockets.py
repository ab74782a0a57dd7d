"""The sockets to baton, which no other process may keep open."""

import os
import socket
import weakref

owned: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def own(opened: socket.socket) -> socket.socket:
    """Keep a socket from the engine's workers, and from its socket.setdefaulttimeout."""
    opened.settimeout(None)
    opened.set_inheritable(False)
    owned.add(opened)
    return opened


def close_owned() -> None:
    """A forked worker that held these would make a dead engine seem alive, to baton and to its successor."""
    for opened in owned:
        if opened.fileno() >= 0:
            os.close(opened.detach())  # close() would wait for the socket's reader


os.register_at_fork(after_in_child=close_owned)
