"""`any:` mirrors under random builds, rollbacks, restores, reloads and failovers.

VANTAGE_MIRROR_SEEDS=FIRST:END selects other seeds. They select the steps, not their interleaving.
"""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from cluster import wait_until
from shares import add_share, update_share, write_texts
from test_mirror_restore import move_state_directory
from test_mirrors import format_hours, get_mirror, set_mirror

STEP_COUNT = 40
SEEDS = range(*map(int, os.environ.get("VANTAGE_MIRROR_SEEDS", "0:1").split(":")))


def find_regression(events):
    """Returns the first (home, build) that no publication since its previous one explains.

    `events` are such pairs in the order of time. The home of a publication is None.
    """
    publications, indexes = [], {}
    for home, build in events:
        if home is None:
            publications.append(build)
        elif build in publications[indexes.get(home, 0):]:
            indexes[home] = publications.index(build, indexes.get(home, 0))
        else:
            return home, build
    return None


def test_checker_accepts_only_published_rollbacks():
    events = [(None, "1"), (None, "2"), ("home", "2")]
    assert find_regression([*events, (None, "1"), ("home", "1")]) is None
    assert find_regression([*events, ("home", "1"), (None, "1")]) == ("home", "1")


class Campaign:
    """london publishes, paris mirrors `latest`, and tokyo the whole share."""

    def __init__(self, cluster, london, seed):
        self.random = random.Random(seed)
        self.london = london
        self.offices = [london, *(cluster.add_node(name, "office") for name in ("paris", "tokyo"))]
        self.homes = [cluster.add_node(f"home-{index}") for index in range(3)]
        self.shares = {node: add_share(node, cluster.directory / node.name, allow=["*"],
                                       allow_write=[]) for node in self.offices}
        for node, path in zip(self.offices[1:], ("latest", "")):
            set_mirror(node, self.shares[node] / path, f"london:builds/{path}", delete=True)
        self.copies = {home: set_mirror(home, cluster.directory / home.name, "any:builds/latest",
                                        delete=True) for home in self.homes}
        for build in range(1, STEP_COUNT + 4):
            write_texts(self.shares[london] / str(build),
                        dict.fromkeys(("a", "logs", "saves"), str(build)))
        self.events = []
        self.build_count = 0
        self.is_origin_restored = False

    def read_builds(self):
        builds = {}
        for home, copy in self.copies.items():
            with contextlib.suppress(FileNotFoundError):
                builds[home.name] = (copy / "a").read_text()
        self.events += builds.items()
        return builds

    def publish(self, build):
        self.events.append((None, build))
        self.is_origin_restored = False
        link = self.shares[self.london].with_name("next")
        link.symlink_to(build)
        link.replace(self.shares[self.london] / "latest")

    def publish_build(self):
        self.build_count += 1
        self.publish(str(self.build_count))

    def roll_back(self):
        self.publish(str(max(1, self.build_count - self.random.randint(1, 2))))

    def list_directories(self, node):
        return [node.state_directory, *([self.shares[node]] if node in self.shares else [])]

    def back_up(self, node):
        node.stop()
        for path in self.list_directories(node):
            subprocess.run(["cp", "-a", path, f"{path}.backup"], check=True)
        node.start()

    def restore_node(self):
        node = self.random.choice(self.offices + self.homes)
        self.is_origin_restored |= node is self.london
        node.stop(signal.SIGKILL)
        for path in self.list_directories(node):
            shutil.rmtree(path)
            subprocess.run(["cp", "-a", f"{path}.backup", path], check=True)
        node.start()

    def restart_node(self):
        node = self.random.choice(self.offices + self.homes)
        node.stop(signal.SIGKILL)
        node.start()

    def reload_home(self):
        home = self.random.choice(self.homes)
        home.config["mirror"][0]["max_rate_mbit"] = self.random.randint(1, 1000)
        home.reload()

    def change_excludes(self):
        """Each list of patterns has its own scanner and history, which no backup may have."""
        home = self.random.choice(self.homes)
        home.config["mirror"][0]["exclude"] = self.random.choice([[], ["/logs"], ["/saves"]])
        home.reload()

    def toggle_lag(self):
        node = self.random.choice(self.offices[1:])
        if not node.config["mirror"][0].pop("hours", None):
            node.config["mirror"][0]["hours"] = format_hours(2, 3)
        node.reload()

    def fail_over(self, serving_office=None):
        serving_office = serving_office or self.random.choice(self.offices)
        for node in self.offices:
            update_share(node, allow=["*"] if node is serving_office else
                         [f"node:{office.name}" for office in self.offices])

    def run_step(self):
        self.random.choice([self.publish_build, self.publish_build, self.publish_build,
                            self.roll_back, self.restore_node, self.restart_node, self.reload_home,
                            self.toggle_lag, self.fail_over, self.fail_over, self.change_excludes,
                            self.change_excludes])()
        for _ in range(self.random.choice([1, 10, 30])):
            self.read_builds()
            time.sleep(0.05)

    def converge(self):
        for node in self.offices:
            node.config.get("mirror", [{}])[0].pop("hours", None)
            update_share(node, allow=["*"])
        self.wait_for_latest_build()

    def wait_for_latest_build(self):
        # A new build would also release a mirror that refuses the present one.
        if self.is_origin_restored or not self.events:
            self.publish_build()
        build = os.readlink(self.shares[self.london] / "latest")
        expected = {home.name: build for home in self.homes}
        wait_until(lambda: self.read_builds() == expected, f"the homes have {expected}")
        wait_until(lambda: all(get_mirror(node)["state"] == "current"
                               for node in self.offices[1:] + self.homes), "all are current")


class RestoreCampaign(Campaign):
    """Adds restores, snapshots and moves of the publisher, and uploads beside `latest`."""

    def __init__(self, cluster, london, seed):
        super().__init__(cluster, london, seed)
        self.upload_count = 0

    def upload_notes(self):
        self.upload_count += 1
        write_texts(self.shares[self.london], {"notes": str(self.upload_count)})

    def restore_origin(self):
        """A snapshot keeps the storage ID, and the trailer that tells a clock from its copy."""
        is_snapshot = self.random.random() < 0.5
        self.is_origin_restored = True
        self.london.stop(signal.SIGKILL)
        state, share = self.list_directories(self.london)
        clock = state / "share-publications/clocks/builds"
        for path in [share] if is_snapshot else [state, share]:
            shutil.rmtree(path)
            subprocess.run(["cp", "-a", f"{path}.backup", path], check=True)
        for path in state.glob("share-publications/**/*") if is_snapshot else []:
            old_path = Path(f"{state}.backup", path.relative_to(state))
            if path == clock:
                path.write_bytes(old_path.read_bytes()[:-16] + path.read_bytes()[-16:])
            elif path.is_file():
                path.write_bytes(old_path.read_bytes() if old_path.exists() else b"")
        self.london.start()

    def renew_backup(self):
        for path in self.list_directories(self.london):
            shutil.rmtree(f"{path}.backup")
        self.back_up(self.london)

    def move_state_directory(self):
        self.london.stop()
        move_state_directory(self.london)
        self.london.start()

    def run_step(self):
        if self.random.random() < 0.6:
            self.random.choice([self.upload_notes, self.upload_notes, self.restore_origin,
                                self.restore_origin, self.renew_backup,
                                self.move_state_directory])()
        super().run_step()

    def converge(self):
        # A mirror of the whole share also waits for this file, if a restore has lost it.
        self.upload_notes()
        self.is_origin_restored = True
        super().converge()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("campaign_class", [Campaign, RestoreCampaign])
def test_mirrors_keep_the_order_of_publication_and_converge(cluster, office, campaign_class, seed):
    campaign = campaign_class(cluster, office, seed)
    cluster.start()
    campaign.converge()
    for node in cluster.nodes:
        campaign.back_up(node)
    for _ in range(STEP_COUNT):
        campaign.run_step()
        assert find_regression(campaign.events) is None
    campaign.converge()
    # Another office would hide an origin that lags behind itself.
    campaign.fail_over(office)
    for _ in range(8):
        campaign.change_excludes()
        campaign.wait_for_latest_build()
    assert find_regression(campaign.events) is None
