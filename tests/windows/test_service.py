"""The installer, the service and its files."""

import re
import signal
import stat
import subprocess

from cluster import TIMEOUT, connect, wait_until
from members import invite
from notices import assert_notices_are_complete
from policies import apply_policy, wait_for_policy
from servers import assert_echoes, echo, exchange, receive_until_end
from wine import BUILD_DIRECTORY, PROGRAM


def test_service_is_a_member_and_its_program_is_on_the_path(home, office):
    assert home.get_status()["healthy"]
    assert "home-17" in office.run("members").stdout
    office.run("ping", "home-17")
    path = home.wine.run("reg", "query",
                         r"HKLM\System\CurrentControlSet\Control\Session Manager\Environment")
    assert r"C:\Program Files\Vantage" in path.stdout


def test_program_needs_only_windows_and_has_the_notices_of_its_libraries(home):
    assert list(home.directory.glob("*.dll")) == []
    headers = subprocess.check_output(
        ["x86_64-w64-mingw32-objdump", "-p", home.directory / "vantage.exe"], text=True)
    assert {"kernel32"} <= set(re.findall(r"dll name: (\S+)\.dll", headers.lower())) <= {
        "advapi32", "bcrypt", "dnsapi", "iphlpapi", "kernel32", "msvcrt", "mswsock", "netapi32",
        "ntdll", "shell32", "user32", "ws2_32"}
    assert_notices_are_complete(home.directory / "THIRD-PARTY-NOTICES.txt", BUILD_DIRECTORY)


def test_key_and_state_are_private(home):
    """Wine enforces no access list, but derives the mode of other users from it."""
    assert (home.directory / "vantage.exe").stat().st_mode & stat.S_IROTH
    for path in (home.state_directory, *home.state_directory.glob("*.key"),
                 *home.state_directory.glob("*.state")):
        assert path.stat().st_mode & stat.S_IRWXO == 0, path
    assert (home.state_directory / "identity.key").exists()


def test_policy_keeps_a_mirror_in_the_directory_that_join_has_created(home, office, source):
    (source / "game").write_text("1")
    apply_policy(office, '[[rule]]\nmembers = ["node:home-17"]\n'
                         f'mirror = [{{from = "london:builds/{source.name}", path = "latest"}}]')
    try:
        path = home.wine.drive / "studio/mirrors/latest/game"
        wait_until(lambda: path.exists() and path.read_text() == "1", "the mirror has the build")
    finally:
        wait_for_policy(apply_policy(office)["version"], home)


def test_client_refuses_a_pipe_of_another_owner(home):
    socket_path = home.state_directory / "vantage.sock"
    content = socket_path.read_text()
    socket_path.write_text(content.split()[0] + " S-1-5-21-1-2-3-1001\n")
    try:
        assert "cannot reach the daemon" in home.run("status", expected_code=1).stderr
    finally:
        socket_path.write_text(content)


def test_second_daemon_and_a_share_are_refused(home, local_directory):
    assert "another vantage process" in home.run("run", expected_code=1).stderr
    home.config["share"] = [{"name": "art", "path": home.wine.format_path(local_directory),
                             "allow": ["*"]}]
    home.write_config()
    assert "need Linux" in home.run("reload", expected_code=1).stderr


def test_user_runs_a_node_beside_the_service_until_an_interrupt(home, office, local_directory):
    config = ["--config", home.wine.format_path(local_directory / "node.toml")]
    home.run("join", invite(office), "--name", "laptop", *config)
    with home.wine.start(PROGRAM, "run", *config, stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: home.run("ping", "home-17", *config,
                                        expected_code=None).returncode == 0, "the node has a route")
            process.send_signal(signal.SIGINT)
            assert "info: stopped" in process.communicate(timeout=TIMEOUT)[1]
            assert process.returncode == 0
        finally:
            process.kill()


def test_crash_resets_connections_and_loses_no_state(home, add_tunnel):
    forward = add_tunnel(echo)
    with connect(forward) as connection:
        assert_echoes(connection)
        home.stop(signal.SIGKILL)
        assert receive_until_end(connection) == (b"", "reset")
    assert "is it running?" in home.run("status", expected_code=1).stderr

    home.start()

    assert exchange(forward) == (b"ping", "eof")
    assert "copy" not in str(home.get_status()["membership_problems"])


def test_reinstallation_keeps_the_membership(home, add_tunnel):
    forward = add_tunnel(echo)
    stop_count = home.read_log().count("info: stopped")
    # Unlike that of Windows, Wine's installer does not wait for a service to stop.
    home.stop()
    assert home.read_log().count("info: stopped") == stop_count + 1

    home.wine.run_installer("/x")

    assert sorted(path.name for path in home.directory.iterdir()) == ["state", "vantage.toml"]
    assert home.wine.run("sc", "query", "Vantage", expected_code=None).returncode != 0

    home.wine.run_installer("/i")

    home.wait_until_ready()
    assert exchange(forward) == (b"ping", "eof")
