"""Injects faults into the system calls of real processes, with strace."""

import contextlib
import os
import signal
import subprocess

import pytest
from cluster import TIMEOUT, VANTAGE

requires_strace = pytest.mark.skipif(subprocess.getstatusoutput("strace true")[0] != 0,
                                     reason="needs strace and ptrace")


def make_fault_wrapper(fault):
    """`fault` has the syntax of `strace --inject`, which counts each thread's calls separately."""
    return ["strace", "--follow-forks", f"--output={os.devnull}", f"--inject={fault}"]


@contextlib.contextmanager
def attach_tracer(node, command):
    """Yields the process of the strace `command`, once it traces the daemon of `node`."""
    with subprocess.Popen([*command, f"--attach={node.process.pid}"],
                          stderr=subprocess.PIPE, text=True) as tracer:
        try:
            message = tracer.stderr.readline()
            if "not permitted" in message:
                pytest.skip("needs ptrace")
            assert "attached" in message
            yield tracer
        finally:
            tracer.kill()


def inject_fault(node, fault):
    """Applies `fault` to the running daemon of `node`."""
    return attach_tracer(node, make_fault_wrapper(fault))


@contextlib.contextmanager
def stop_before_rename(node, arguments, rename_number):
    """Runs a command until it is about to make that call of renameat2(), which takes effect later.

    Yields a function that continues it and returns its exit code and stderr, or None if the
    command has made fewer calls.
    """
    read_descriptor, write_descriptor = os.pipe()
    # Stopping the tracer during the injected delay keeps the command at the call's entry.
    command = ["strace", "--follow-forks", "--trace=renameat2", "--signal=none",
               f"--output=/dev/fd/{write_descriptor}",
               f"--inject=renameat2:delay_enter=300ms:when={rename_number}",
               VANTAGE, *arguments, "--quiet", "--config", node.config_path]
    with open(read_descriptor, "rb", buffering=0) as trace, subprocess.Popen(
            command, stderr=subprocess.PIPE, text=True, pass_fds=[write_descriptor],
            start_new_session=True) as tracer:
        os.close(write_descriptor)

        def finish():
            tracer.send_signal(signal.SIGCONT)
            trace.readall()
            return tracer.wait(TIMEOUT), tracer.stderr.read()

        try:
            output = b""
            while output.count(b"renameat2(") < rename_number and (data := trace.read(1 << 16)):
                output += data
            if output.count(b"renameat2(") < rename_number:
                yield None
            else:
                tracer.send_signal(signal.SIGSTOP)
                yield finish
        finally:
            if tracer.poll() is None:
                os.killpg(tracer.pid, signal.SIGKILL)
