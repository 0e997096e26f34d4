"""The Python clients under exceptions, signal handlers, finalizers and forks."""

import asyncio
import contextlib
import gc
import inspect
import itertools
import linecache
import os
import random
import subprocess
import sys
import threading
import time

import pytest
import vantage
from cluster import TIMEOUT, wait_until
from servers import echo

LIBRARY_DIRECTORY = os.path.dirname(vantage.__file__)
# Both ends are at one node, so that thousands of streams take little time.
ADDRESS = "notes.london"
DATA = random.Random(1).randbytes(200_000)


class Interrupt(BaseException):
    """As KeyboardInterrupt, which would end the test run."""


def raise_interrupt():
    raise Interrupt


class Injector:
    """Runs a handler before one line that the library executes, as a signal would."""

    def __init__(self, loop, line_index):
        self.has_run_handler = False
        self._loop = loop
        self._line_index = line_index

    def complete(self, result):
        """Returns the value of a blocking or an asyncio call."""
        return self._loop.run_until_complete(result) if inspect.iscoroutine(result) else result

    def run_call(self, call, handler=raise_interrupt):
        """Returns the result of `call`, or None if it was interrupted."""
        line_indexes = itertools.count()

        def trace(frame, event, _):
            # Python ignores an exception in a finalizer, and no call waits for one.
            if not frame.f_code.co_filename.startswith(LIBRARY_DIRECTORY) \
                    or frame.f_code.co_name in ("__del__", "abandon"):
                return None
            if event == "line" and next(line_indexes) == self._line_index:
                self.has_run_handler = True
                handler()
            return trace

        with contextlib.suppress(Interrupt):
            sys.settrace(trace)
            try:
                return self.complete(call())
            finally:
                sys.settrace(None)


@pytest.fixture
def loop():
    with contextlib.closing(asyncio.new_event_loop()) as instance:
        yield instance


@pytest.fixture
def injectors(loop):
    """Yields an Injector for each line, until the call under test ends before that line."""
    def generate():
        for line_index in itertools.count():
            yield (injector := Injector(loop, line_index))
            if not injector.has_run_handler:
                assert line_index > 3
                return
    return generate()


@pytest.fixture
def peer(cluster, office):
    cluster.start()
    with vantage.Client(office.socket_path) as instance:
        yield instance


@pytest.fixture
def listener(peer):
    return peer.listen("notes", ["*"])


@pytest.fixture(params=["blocking", "asyncio"])
def open_client(request, office, peer, loop):
    if request.param == "blocking":
        return lambda: vantage.Client(office.socket_path)
    return lambda: loop.run_until_complete(vantage.AsyncClient.open(office.socket_path))


@pytest.fixture
def client(open_client, loop):
    yield (instance := open_client())
    Injector(loop, 0).complete(instance.close())


def read_until_end(stream, complete=lambda result: result):
    """Returns the data, and "eof" or the error's code."""
    data = b""
    try:
        while block := complete(stream.read(timeout=TIMEOUT)):
            data += block
    except vantage.VantageError as error:
        return data, error.code
    return data, "eof"


@contextlib.contextmanager
def read_in_background(stream):
    """Yields a list that receives the result of read_until_end()."""
    results = []
    reader = threading.Thread(target=lambda: results.append(read_until_end(stream)), daemon=True)
    reader.start()
    yield results
    reader.join()


def test_interrupted_write_sends_exactly_the_bytes_below_write_offset(client, listener, injectors):
    for injector in injectors:
        stream = injector.complete(client.connect(ADDRESS))
        with listener.accept(TIMEOUT) as accepted, read_in_background(accepted) as results:
            buffer = bytearray(DATA)
            injector.run_call(lambda: stream.write(buffer, TIMEOUT))
            buffer[:] = bytes(len(buffer))
            size = stream.write_offset
            injector.complete(stream.write(DATA, TIMEOUT))
            assert stream.write_offset == size + len(DATA)
            stream.close()
        assert results == [(DATA[:size] + DATA, "eof")]


@pytest.mark.parametrize("write_delay", [0, 0.01])
def test_interrupted_read_consumes_nothing(client, listener, injectors, write_delay):
    def send(stream):
        with stream:
            stream.write(DATA, TIMEOUT)

    for injector in injectors:
        stream = injector.complete(client.connect(ADDRESS))
        threading.Timer(write_delay, send, [listener.accept(TIMEOUT)]).start()
        first = b"" if write_delay else injector.complete(stream.read(1, TIMEOUT))
        first += injector.run_call(lambda: stream.read(timeout=TIMEOUT)) or b""
        assert stream.read_offset == len(first)
        remainder, ending = read_until_end(stream, injector.complete)
        assert (first + remainder, ending) == (DATA, "eof")
        stream.close()


@pytest.mark.parametrize("name", ["commit", "wait_committed", "shutdown_write", "close", "reset"])
def test_interrupted_stream_call_can_be_repeated(client, listener, injectors, name):
    arguments = {"commit": [1], "wait_committed": [7, TIMEOUT]}.get(name, [])
    for injector in injectors:
        stream = injector.complete(client.connect(ADDRESS, b"request"))
        with listener.accept(TIMEOUT) as accepted:
            accepted.commit(len(accepted.read(timeout=TIMEOUT)))
            accepted.write(b"x")
            assert injector.complete(stream.read(timeout=TIMEOUT)) == b"x"
            injector.run_call(lambda: getattr(stream, name)(*arguments))
            injector.complete(getattr(stream, name)(*arguments))
            stream.close()
            assert read_until_end(accepted) == (b"", "reset" if name == "reset" else "eof")
            with contextlib.nullcontext() if name == "commit" \
                    else pytest.raises(vantage.VantageError, match="^reset"):
                accepted.wait_committed(1, TIMEOUT)


def test_interrupted_connect_opens_nothing_or_resets(client, listener, injectors):
    for injector in injectors:
        if stream := injector.run_call(lambda: client.connect(ADDRESS, b"request")):
            stream.reset()
        injector.complete(client.connect(ADDRESS, b"last")).close()
        while (result := read_until_end(listener.accept(TIMEOUT))) != (b"last", "eof"):
            assert result in [(b"", "reset"), (b"request", "reset")]


def test_interrupted_accept_keeps_the_stream_or_resets_it(client, peer, injectors, loop):
    listener = Injector(loop, 0).complete(client.listen("notes", ["*"]))
    for injector in injectors:
        first, second = peer.connect(ADDRESS, b"1"), peer.connect(ADDRESS, b"2")
        stream = injector.run_call(lambda: listener.accept(TIMEOUT))
        request = None
        while request != b"2":
            stream = stream or injector.complete(listener.accept(TIMEOUT))
            request = injector.complete(stream.read(timeout=TIMEOUT))
            stream = stream.close()
        assert read_until_end(first) in [(b"", "eof"), (b"", "reset")]
        assert read_until_end(second) == (b"", "eof")


def test_interrupted_listen_leaves_the_name_free(client, injectors):
    for injector in injectors:
        listener = injector.run_call(lambda: client.listen("notes", ["*"], timeout=TIMEOUT)) \
            or injector.complete(client.listen("notes", ["*"], timeout=TIMEOUT))
        injector.run_call(listener.close)
        listener.close()


def test_interrupted_control_call_leaves_the_client_usable(client, injectors):
    for injector in injectors:
        injector.run_call(lambda: client.call("status", timeout=TIMEOUT))
        assert injector.complete(client.call("status", timeout=TIMEOUT))["name"] == "london"


def test_interrupted_client_close_can_be_repeated(open_client, listener, injectors):
    for injector in injectors:
        client = open_client()
        stream = injector.complete(client.connect(ADDRESS))
        accepted = listener.accept(TIMEOUT)
        injector.run_call(client.close)
        injector.complete(client.close())
        assert stream.error.code == "reset"
        assert read_until_end(accepted) == (b"", "reset")


def test_handler_may_close_a_stream_during_a_write(client, listener, injectors):
    for injector in injectors:
        stream = injector.complete(client.connect(ADDRESS))
        with listener.accept(TIMEOUT) as accepted, read_in_background(accepted) as results:
            try:
                injector.run_call(lambda: stream.write(DATA, TIMEOUT), stream.close)
            except vantage.VantageError as error:
                assert error.code == "invalid_argument"
            stream.close()
        assert results == [(DATA[:stream.write_offset], "eof")]


def test_handler_may_read_during_a_read(peer, listener, injectors):
    for injector in injectors:
        peer.connect(ADDRESS, b"abc").close()
        with listener.accept(TIMEOUT) as stream:
            blocks = []
            blocks.append(injector.run_call(lambda: stream.read(1, TIMEOUT),
                                            lambda: blocks.append(stream.read(1, TIMEOUT))))
            assert b"".join(sorted(blocks)) + read_until_end(stream)[0] == b"abc"


def run_program(program, node):
    """Returns the output of `program`, in which `client` is a Client of `node`."""
    prologue = "import os, random, signal, sys, vantage; client = vantage.Client(sys.argv[1])"
    return subprocess.check_output([sys.executable, "-c", prologue + program, node.socket_path],
                                   text=True, timeout=TIMEOUT, cwd=f"{LIBRARY_DIRECTORY}/..")


@pytest.fixture
def echo_office(office, start_server):
    office.add_service("echo", start_server(echo))
    office.start()
    return office


def test_real_signals_neither_duplicate_nor_drop_bytes(echo_office):
    assert int(run_program("""
def interrupt_library(_, frame):
    if frame.f_globals["__name__"].startswith("vantage"):
        assert stream.read_offset == len(received)
        raise KeyboardInterrupt

stream, data, received = client.connect("echo.london"), random.randbytes(200_000), bytearray()
interrupt_count = 0
signal.signal(signal.SIGALRM, interrupt_library)
while len(received) < len(data):
    try:
        signal.setitimer(signal.ITIMER_REAL, 10 ** random.uniform(-5, -2))
        offset = stream.write_offset
        stream.write(data[offset:len(received) + 100])
        received += stream.read()
    except KeyboardInterrupt:
        interrupt_count += 1
signal.setitimer(signal.ITIMER_REAL, 0)
assert received == data
print(interrupt_count)
""", echo_office)) > 100


def test_many_ready_calls_do_not_displace_a_signal_of_the_event_loop(echo_office):
    run_program("""
import asyncio
async def receive_signal():
    has_signal = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, has_signal.set)
    client = await vantage.AsyncClient.open(sys.argv[1])
    streams = [await client.connect("echo.london") for _ in range(600)]
    reads = asyncio.gather(*(stream.read() for stream in streams), return_exceptions=True)
    await asyncio.sleep(0.5)
    for stream in streams:
        stream.reset()
    signal.raise_signal(signal.SIGTERM)
    await reads
    await asyncio.wait_for(has_signal.wait(), 10)
asyncio.run(receive_signal())
""", echo_office)


def test_kept_errors_hold_no_descriptors_of_closed_event_loops(echo_office):
    assert int(run_program("""
import asyncio, gc
async_client = asyncio.run(vantage.AsyncClient.open(sys.argv[1]))
async def get_error():
    stream = await async_client.connect("none.london")
    return await asyncio.gather(stream.read(), return_exceptions=True)
errors = [asyncio.run(get_error()) for _ in range(100)]
gc.collect()
print(len(os.listdir("/proc/self/fd")))
""", echo_office)) < 50


def test_forked_child_gets_errors_and_leaves_the_parent_unaffected(echo_office):
    assert run_program("""
stream = client.connect("echo.london", b"ab")
print(stream.read(1), flush=True)
if os.fork() == 0:
    for call in (lambda: client.connect("echo.london"), lambda: stream.write(b"x"),
                 lambda: stream.read(timeout=5)):
        try:
            call()
        except vantage.VantageError as error:
            print("fork" in error.message)
    stream.close()
    client.close()
    print(vantage.Client(sys.argv[1]).connect("echo.london", b"child").read())
    sys.exit()
assert os.wait()[1] == 0
stream.write(b"c")
print(stream.read(1), stream.read(1), client.connect("echo.london", b"parent").read())
""", echo_office).split() == ["b'a'", *["True"] * 3, "b'child'", "b'b'", "b'c'", "b'parent'"]


def test_stream_can_be_closed_while_the_interpreter_exits(office, listener):
    run_program("""
class Log:
    def __init__(self):
        self.stream = client.connect("notes.london", b"first ")

    def __del__(self):
        self.stream.write(b"last")
        self.stream.close()

log = Log()
client.call("status")
import time; time.sleep(1)
""", office)
    assert read_until_end(listener.accept(TIMEOUT)) == (b"first last", "eof")


def test_finalizer_on_a_library_thread_may_close_a_stream(peer, listener):
    streams = [peer.connect(ADDRESS, b"data")]

    def close_on_library_thread(*_):
        if streams and threading.current_thread().name.startswith("vantage"):
            streams.pop().close()

    with contextlib.ExitStack() as stack:
        stack.callback(gc.set_threshold, *gc.get_threshold())
        stack.callback(gc.callbacks.remove, close_on_library_thread)
        gc.callbacks.append(close_on_library_thread)
        gc.set_threshold(1)
        wait_until(lambda: peer.call("status") and not streams, "the collector has run")
    assert read_until_end(listener.accept(TIMEOUT)) == (b"data", "eof")


@pytest.mark.parametrize("is_random, close_count", [(False, 5), (True, 40)])
def test_close_succeeds_if_the_io_thread_ends_first(office, peer, is_random, close_count):
    def delay_thread(frame, *_):
        if frame.f_code.co_filename.startswith(LIBRARY_DIRECTORY):
            line = linecache.getline(frame.f_code.co_filename, frame.f_lineno)
            if is_random:
                time.sleep(random.choice([0] * 9 + [0.003]))
            elif "shutdown" in line:
                time.sleep(0.1)
            elif "while" in line and threading.current_thread().name == "vantage-io":
                time.sleep(0.03)
            return delay_thread

    with contextlib.ExitStack() as stack:
        for set_trace in (threading.settrace, sys.settrace):
            set_trace(delay_thread)
            stack.callback(set_trace, None)
        for _ in range(close_count):
            with vantage.Client(office.socket_path) as client:
                assert client.call("status", timeout=TIMEOUT)["name"] == "london"


def test_unreferenced_client_releases_its_threads(open_client):
    threads = set(threading.enumerate())
    open_client()
    wait_until(lambda: not any(thread.name.startswith("vantage")
                               for thread in set(threading.enumerate()) - threads),
               "the client's threads have ended")
