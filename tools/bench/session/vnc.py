"""TigerVNC showing a video. As a program, this module is the X client that draws it."""

import random
import select
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from Xlib import X
from Xlib.display import Display
from Xlib.ext import xtest

from bench.programs import BenchError, Command
from bench.session.probes import time_exchanges
from bench.session.testbed import APPLICATION_PORT, HOME, OFFICE, SETTLE_S, Measurement, Testbed

WIDTH, HEIGHT = 1024, 768
# TigerVNC's default JPEG quality makes about 20 Mbit/s of this noise.
VIDEO_WIDTH, VIDEO_HEIGHT, VIDEO_FRAME_RATE = 480, 270, 30
SQUARE_SIZE = 15
# An X request holds at most 256 KB.
STRIP_HEIGHT = 90
# The square that each key press inverts.
MARKER_X, MARKER_Y, MARKER_SIZE = 600, 500, 100
KEY_CODE = 38
TIMEOUT_S = 10


def generate_strip(generator: random.Random) -> bytes:
    """Return STRIP_HEIGHT rows of 32-bit pixels, in squares of random colour."""
    return b"".join(
        b"".join(generator.randbytes(4) * SQUARE_SIZE for _ in range(VIDEO_WIDTH // SQUARE_SIZE))
        * SQUARE_SIZE for _ in range(STRIP_HEIGHT // SQUARE_SIZE))


def draw_video(display: Any) -> None:
    screen = display.screen()
    window = screen.root.create_window(0, 0, WIDTH, HEIGHT, 0, screen.root_depth,
                                       background_pixel=0, event_mask=X.KeyPressMask)
    window.map()
    copy_context, invert_context = window.create_gc(), window.create_gc(function=X.GXinvert)
    generator = random.Random(1)
    frame_time = time.monotonic()
    while True:
        if time.monotonic() >= frame_time:
            frame_time = max(frame_time + 1 / VIDEO_FRAME_RATE, time.monotonic())
            for top in range(0, VIDEO_HEIGHT, STRIP_HEIGHT):
                window.put_image(copy_context, 0, top, VIDEO_WIDTH, STRIP_HEIGHT, X.ZPixmap,
                                 screen.root_depth, 0, generate_strip(generator))
        while display.pending_events():
            if display.next_event().type == X.KeyPress:
                window.fill_rectangle(invert_context, MARKER_X, MARKER_Y, MARKER_SIZE, MARKER_SIZE)
        display.flush()
        select.select([display], [], [], max(0, frame_time - time.monotonic()))


def start_x_server(testbed: Testbed, node: str, command: Command) -> str:
    """Return the display's name. Its number is unique, because all nodes share /tmp/.X11-unix."""
    network = testbed.network
    name = f":{1000 + network.emulator.process.pid % 20_000 * 2 + (node == HOME)}"
    network.start_background(node, [*command, name, "-ac", "-noreset"])
    time.sleep(SETTLE_S)
    return name


def press_key(display: Any) -> None:
    """Return when the viewer shows the inverted marker."""
    def read_marker() -> Any:
        return display.screen().root.get_image(
            MARKER_X + MARKER_SIZE // 2, MARKER_Y + MARKER_SIZE // 2, 1, 1, X.ZPixmap, 0x80).data

    old_marker = read_marker()
    deadline = time.monotonic() + TIMEOUT_S
    for event_type in (X.KeyPress, X.KeyRelease):
        xtest.fake_input(display, event_type, KEY_CODE)
    while read_marker() == old_marker:
        if time.monotonic() > deadline:
            raise BenchError(f"the viewer did not show a key press within timeout_s={TIMEOUT_S}")
        time.sleep(0.001)


def measure_vnc(testbed: Testbed) -> Measurement:
    """Time key presses in the viewer until their pixels change there, beside four pulls."""
    network = testbed.network
    server_display = start_x_server(testbed, OFFICE, [
        "Xtigervnc", "-geometry", f"{WIDTH}x{HEIGHT}", "-depth", "24", "-SecurityTypes", "None",
        "-rfbport", str(APPLICATION_PORT)])
    network.start_background(OFFICE, [sys.executable, "-m", __name__, server_display])
    viewer_display = start_x_server(testbed, HOME, ["Xvfb", "-screen", "0", f"{WIDTH}x{HEIGHT}x24"])
    host, port = testbed.address
    network.start_background(HOME, [
        "env", f"DISPLAY={viewer_display}", f"HOME={network.get_node_directory(HOME)}",
        "xtigervncviewer", "-RemoteResize=0", "-geometry", "+0+0", f"{host}::{port}"])
    time.sleep(SETTLE_S)
    display = Display(viewer_display)
    display.screen().root.query_pointer().child.set_input_focus(X.RevertToParent, X.CurrentTime)
    with ThreadPoolExecutor() as executor:
        bulk_mbit = executor.submit(testbed.measure_pulls)
        latencies = time_exchanges(lambda: press_key(display), testbed.run_time_s)
    display.close()
    return Measurement(latencies, bulk_mbit.result())


if __name__ == "__main__":
    draw_video(Display(sys.argv[1]))
