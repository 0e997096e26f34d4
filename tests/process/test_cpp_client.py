"""The C++ client library: its own cases, and the documented example as an installed package."""

import os
import re
import subprocess

import vantage
from cluster import REPOSITORY, TIMEOUT, VANTAGE


def test_library_cases_pass(cluster, office, home):
    cluster.start()
    subprocess.run([VANTAGE.with_name("vantage-client-cases")], check=True, timeout=5 * TIMEOUT,
                   env=os.environ | {"OFFICE_SOCKET": office.socket_path,
                                     "HOME_SOCKET": home.socket_path,
                                     "HOME_PID": str(home.process.pid)})


def test_documented_example_builds_against_the_installed_package(cluster, office, home, tmp_path):
    examples = dict(re.findall(r"```(\w+)\n(.*?)```",
                               (REPOSITORY / "docs/client-libraries.md").read_text(), re.DOTALL))
    (tmp_path / "CMakeLists.txt").write_text(examples["cmake"])
    (tmp_path / "save.cc").write_text(examples["cpp"])
    for arguments in [
            ["--install", VANTAGE.parents[1], "--component", "client", "--prefix", "prefix"],
            ["-G", "Ninja", "-S", ".", "-B", "build", f"-DCMAKE_PREFIX_PATH={tmp_path}/prefix"],
            ["--build", "build"]]:
        subprocess.run(["cmake", *arguments], cwd=tmp_path, check=True, timeout=2 * TIMEOUT)

    cluster.start()
    with vantage.Client(office.socket_path) as client:
        listener = client.listen("notes", ["*"])
        with (subprocess.Popen([tmp_path / "build/save", home.socket_path, "notes.london", "text"])
              as process, listener.accept(TIMEOUT) as stream):
            assert stream.read(timeout=TIMEOUT) == b"text"
            stream.commit(4)
    assert process.returncode == 0
