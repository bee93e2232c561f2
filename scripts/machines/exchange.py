"""A barrier for the processes of one step, at which each contributes a JSON value."""

import json
import socket
import time
from collections.abc import Callable
from typing import Any, TextIO

from machines.deployment import BenchmarkError

CONNECT_TIMEOUT_S = 120


def open_stream(connection: socket.socket) -> TextIO:
    connection.settimeout(None)
    return connection.makefile("rw")


def send_value(stream: TextIO, value: Any) -> None:
    stream.write(json.dumps(value) + "\n")
    stream.flush()


def receive_value(stream: TextIO) -> Any:
    if not (line := stream.readline()):
        raise BenchmarkError("the step has failed on another machine")
    return json.loads(line)


class Exchange:
    """The first machine listens on `address`, and the others connect to it."""

    def __init__(self, address: tuple[str, int], is_first: bool, machine_count: int) -> None:
        self.is_first = is_first
        self._streams: list[TextIO] = []
        if is_first:
            with socket.create_server(address, backlog=machine_count) as listener:
                listener.settimeout(CONNECT_TIMEOUT_S)
                self._streams = [open_stream(listener.accept()[0]) for _ in range(machine_count - 1)]
        deadline = time.monotonic() + CONNECT_TIMEOUT_S
        while not is_first and not self._streams:
            try:
                self._streams = [open_stream(socket.create_connection(address, CONNECT_TIMEOUT_S))]
            except ConnectionRefusedError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.2)

    def reduce_values(self, value: Any, reduce: Callable[[list[Any]], Any]) -> Any:
        """Calls `reduce` on the first machine with the values of all machines, and returns its result on each."""
        if not self.is_first:
            send_value(self._streams[0], value)
            return receive_value(self._streams[0])
        result = reduce([value, *map(receive_value, self._streams)])
        for stream in self._streams:
            send_value(stream, result)
        return result

    def wait_for_all(self) -> None:
        self.reduce_values(None, len)
