"""An idle ssh connection outlasts a suspend of either daemon. A download does not."""

import signal
import subprocess
import time

import pytest
from cluster import TIMEOUT, wait_until

# Beyond the 13 s within which a stream that waits fails.
SUSPEND_S = 16
# Never fills ssh's own window, at which the download would have no data waiting and be idle.
DOWNLOAD_COMMAND = "head -c 1000000 /dev/zero; while head -c 5000 /dev/zero; do sleep 0.05; done"


def assert_shell_answers(ssh):
    ssh.stdin.write(b"echo ready\n")
    assert ssh.stdout.readline() == b"ready\n"


@pytest.mark.parametrize("suspended", ["home", "office"])
def test_idle_ssh_outlasts_a_suspend(cluster, office, home, ssh_server, suspended):
    office.add_service("ssh", ssh_server.address)
    host, port = home.add_forward("ssh.london")
    cluster.start()
    node, peer = (home, office) if suspended == "home" else (office, home)

    command = ["ssh", *ssh_server.client_options, f"-p{port}", host]
    with (subprocess.Popen([*command, "sh"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                           bufsize=0) as shell,
          subprocess.Popen([*command, DOWNLOAD_COMMAND], stdin=subprocess.DEVNULL,
                           stdout=subprocess.PIPE) as download):
        assert download.stdout.read(1_000_000) == bytes(1_000_000)
        with subprocess.Popen(["cat"], stdin=download.stdout, stdout=subprocess.DEVNULL):
            try:
                assert_shell_answers(shell)
                time.sleep(1)
                node.send_signal(signal.SIGSTOP)
                time.sleep(SUSPEND_S)
                wait_until(lambda: peer.get_status()["stream_count"] == 1, "the download fails")
                assert "(stalled)" in peer.run("status").stdout
                node.send_signal(signal.SIGCONT)
                assert_shell_answers(shell)
                assert download.wait(TIMEOUT) == 255
            finally:
                node.send_signal(signal.SIGCONT)
                download.kill()
    assert shell.returncode == 0
