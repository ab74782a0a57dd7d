"""The two ways in which baton reaches an engine."""

import gc
import os
import socket
import sys
import threading
from pathlib import Path
from typing import NoReturn

from .session import ModelFactory, Session
from .sockets import own


def serve(make_model: ModelFactory, path: str | None = None) -> None:
    """Serve the model that make_model returns for a number of stages.

    With no path, this answers the baton process that started the program, until it hangs up. With
    one, it listens there for ever, for `--engine unix:PATH`. Each connection then gets a thread and
    a model of its own.
    """
    if path is not None:
        listen(make_model, Path(path))
    descriptor = os.environ.pop("BATON_ENGINE_FD", None)
    if descriptor is None:
        sys.exit(f"This is an engine for baton. Try: baton up --engine '{sys.executable} {sys.argv[0]}'")
    serve_and_close(make_model, own(socket.socket(fileno=int(descriptor))))


def listen(make_model: ModelFactory, path: Path) -> NoReturn:
    remove_if_abandoned(path)
    with own(socket.socket(socket.AF_UNIX)) as listener:
        listener.bind(str(path))
        path.chmod(0o600)  # whoever connects can use the device; nobody can before listen()
        listener.listen()
        while True:
            connection = own(listener.accept()[0])
            threading.Thread(target=serve_and_close, args=(make_model, connection), daemon=True).start()


def serve_and_close(make_model: ModelFactory, connection: socket.socket) -> None:
    with connection:
        Session(make_model).serve(connection)
    gc.collect()  # the weights hang on cycles, and the next connection needs their room


def remove_if_abandoned(path: Path) -> None:
    """Remove the socket that a dead engine left, and nothing else."""
    if not path.is_socket():
        return
    with socket.socket(socket.AF_UNIX) as probe:
        try:
            probe.connect(str(path))
        except ConnectionRefusedError:
            path.unlink()
