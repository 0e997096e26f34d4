"""Open bugs of the daemon's operation."""

import subprocess

from emulation import requires_emulator
from known_bugs import check_promise, mark_known_bug


@requires_emulator
@mark_known_bug("health includes only errors of loading the state", is_deterministic=False)
def test_full_state_disk_shows_in_health(office):
    # A limit on file sizes fails every write, as a full disk does.
    office.start()
    subprocess.run(["prlimit", f"--pid={office.process.pid}", "--fsize=0"], check=True)
    office.run("ca", "invite", expected_code=1)
    check_promise(office.get_status()["health"] != "ok", "health is ok")
