"""Lets the machines of a run begin each stage together, and relates their clocks. It carries only times."""

import contextlib
import socket
import socketserver
import threading
import time

from processes import BenchmarkError, sleep

CONNECT_TIMEOUT_SECONDS, WAIT_TIMEOUT_SECONDS = 300, 1800
CLOCK_SAMPLE_COUNT = 20


def serve_barrier(cleanup: contextlib.ExitStack, host: str, port: int, party_count: int) -> None:
    """Answers the line "wait" with the time at which all parties had sent it, and any other with the current time."""
    release_times = [0.0]
    barrier = threading.Barrier(party_count, lambda: release_times.append(time.time()), WAIT_TIMEOUT_SECONDS)

    class Handler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self) -> None:
            with contextlib.suppress(threading.BrokenBarrierError, OSError):
                for line in self.rfile:
                    if is_waiting := line == b"wait\n":
                        barrier.wait()
                    self.wfile.write(f"{release_times[-1] if is_waiting else time.time()}\n".encode())
            time.sleep(1)  # After the last stage, the other parties may not have left the barrier yet.
            barrier.abort()

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address, daemon_threads, request_queue_size = True, True, 2 * party_count

    server = cleanup.enter_context(Server((host, port), Handler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cleanup.callback(server.shutdown)


class Barrier:
    """One party's connection. Without an address, the party is the only one."""

    def __init__(self, cleanup: contextlib.ExitStack, address: tuple[str, int] | None) -> None:
        # The clock of the barrier's machine is ahead of the local one by clock_offset.
        self.clock_offset = 0.0
        self.connection: socket.socket | None = None
        deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
        while address and not self.connection:
            try:
                self.connection = cleanup.enter_context(socket.create_connection(address, timeout=1))
            except OSError as error:
                if time.monotonic() > deadline:
                    raise BenchmarkError(f"no barrier at address={address}: {error}") from None
                sleep(0.5)

    def request_time(self, connection: socket.socket, request: bytes) -> float:
        connection.sendall(request)
        reply = b""
        while not reply.endswith(b"\n"):
            sleep(0)
            with contextlib.suppress(TimeoutError):
                if not (received := connection.recv(64)):
                    raise BenchmarkError("another machine has failed, or has exceeded the timeout of the barrier")
                reply += received
        return float(reply)

    def measure_clock_offset(self) -> None:
        """Uses the exchange with the shortest round trip."""
        samples = []
        for _ in range(CLOCK_SAMPLE_COUNT if self.connection else 0):
            assert self.connection
            start_time, remote_time, end_time = time.time(), self.request_time(self.connection, b"time\n"), time.time()
            samples.append((end_time - start_time, remote_time - (start_time + end_time) / 2))
        self.clock_offset = min(samples, default=(0, 0.0))[1]

    def wait_for_parties(self) -> float:
        """Returns the time at which the last party arrived, by the clock of the barrier's machine."""
        self.measure_clock_offset()
        return self.request_time(self.connection, b"wait\n") if self.connection else time.time()

    def sleep_until(self, barrier_time: float) -> None:
        sleep(barrier_time - self.clock_offset - time.time())
