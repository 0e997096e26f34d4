"""Real host names and ports, through the proxy and the resolver, with the programs of artists."""

import contextlib
import http.server
import json
import os
import random
import re
import socket
import ssl
import struct
import subprocess
import threading
import time
import uuid

import pytest
from cluster import REPOSITORY, TIMEOUT, VANTAGE, connect, format_address, wait_until
from emulation import make_node, make_path, make_scenario, requires_emulator
from servers import echo, exchange, receive_exactly, run_server_process

from bench.mesh import Mesh
from bench.network import EmulatedNetwork

ASSET = random.Random(1).randbytes(300_000)
PROXY = "127.0.0.1:1080"
SAMBA_CONFIG = """[global]
map to guest = bad user
guest account = root
smb ports = 445
load printers = no
{directories}
[assets]
path = {root}/www
guest ok = yes
"""


class WebHandler(http.server.SimpleHTTPRequestHandler):
    """Static files, a login on another host, and the batch endpoint of git-lfs."""

    def do_GET(self):
        if self.path != "/login":
            super().do_GET()
        elif self.headers["Host"] == "sso.studio.test":
            self.send_body("text/html", "<p>signed in</p>")
        else:
            self.send_response(302)
            self.send_header("Location", "https://sso.studio.test/login")
            self.end_headers()

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        action = {"actions": {"download": {"href": "https://sso.studio.test/asset"}}}
        self.send_body("application/vnd.git-lfs+json",
                       json.dumps({"objects": [item | action for item in request["objects"]]}))

    def send_body(self, content_type, text):
        self.send_response(200)
        self.send_header("Content-Type", content_type)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())


class Studio:
    """An office with HTTPS and SMB servers, and a home whose namespace has no other route."""

    def __init__(self, network, root):
        self.network, self.root = network, root
        self.mesh = Mesh(network)
        self.environment = {"PATH": os.environ["PATH"], "HOME": root,
                            "GIT_SSL_CAINFO": root / "certificate.pem"}

    def create_files(self):
        (self.root / "www").mkdir()
        (self.root / "www/asset").write_bytes(ASSET)
        (self.root / "etc-hosts").write_text("127.0.0.1 localhost\n")
        (self.root / "resolv.conf").write_text("nameserver 127.0.0.55\n")
        directories = "\n".join(f"{key} = {self.root}/samba" for key in (
            "private dir", "lock directory", "state directory", "cache directory", "pid directory",
            "ncalrpc dir"))
        (self.root / "smb.conf").write_text(
            SAMBA_CONFIG.format(directories=directories, root=self.root))
        subprocess.run(["sh", "-ec", """
            openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=studio \\
              -addext subjectAltName=DNS:assets.studio.test,DNS:sso.studio.test \\
              -addext basicConstraints=CA:FALSE -keyout key.pem -out certificate.pem
            mkdir -p samba .pki/nssdb source
            certutil -d sql:.pki/nssdb -A -t P,, -n studio -i certificate.pem
            cd source && git init -q
            echo 'asset filter=lfs' > .gitattributes
            git lfs pointer --file ../www/asset > asset
            git add . && git -c user.name=a -c user.email=a@a.test commit -qm assets
            git clone -q --bare . ../www/game.git && git -C ../www/game.git update-server-info
            git lfs install --skip-repo"""], cwd=self.root, env=self.environment, check=True)

    @contextlib.contextmanager
    def run_web_server(self):
        server = http.server.ThreadingHTTPServer(
            None, lambda *arguments: WebHandler(*arguments, directory=self.root / "www"), False)
        server.socket.close()
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.root / "certificate.pem", self.root / "key.pem")
        server.socket = context.wrap_socket(
            self.network.create_socket("office", socket.SOCK_STREAM), server_side=True,
            do_handshake_on_connect=False)
        server.socket.bind(("127.0.0.1", 443))
        server.socket.listen()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with server:
            yield
            server.shutdown()

    def start(self):
        self.network.start_background("office", [
            "smbd", "--foreground", "--no-process-group", "--debug-stdout",
            f"--log-basename={self.root}/samba", "-s", self.root / "smb.conf"])
        self.mesh.add_table("office", "[[service]]", name="web", target="127.0.0.1:443",
                            allow=["*"], hostnames=["assets.studio.test", "sso.studio.test"])
        self.mesh.add_table("office", "[[service]]", name="smb", target="127.0.0.1:445",
                            allow=["*"], hostnames=["nas.studio.test"])
        self.mesh.add_table("home", "[proxy]", listen=PROXY)
        self.mesh.add_table("home", "[resolver]", domains=["studio.test"], listen="127.0.0.55:53")
        self.mesh.start()
        self.network.start_background("home", [
            VANTAGE, "sync-hosts", "--config", self.mesh.get_config_file("home"),
            "--output", self.root / "etc-hosts"])
        wait_until(lambda: "nas.studio.test" in (self.root / "etc-hosts").read_text(),
                   "the hosts file has the names")
        wait_until(lambda: ":445 " in self.network.run_command("office", ["ss", "-ltn"]),
                   "smbd listens")

    def run_client(self, interface, *command):
        """The client sees only that one way to the names."""
        files = {"hosts": {"/etc/hosts": self.root / "etc-hosts"},
                 "dns": {"/etc/resolv.conf": self.root / "resolv.conf"}}.get(interface, {})
        mounts = "".join(f"mount --bind {source} {target}; "
                         for target, source in ({"/etc/resolv.conf": "/dev/null"} | files).items())
        is_proxy = interface in ("http", "socks5h")
        proxy = {"https_proxy": f"{interface}://{PROXY}"} if is_proxy else {}
        result = subprocess.run(
            self.network.wrap_command(
                "home", ["unshare", "--mount", "sh", "-ec", mounts + 'exec "$@"', "-", *command]),
            env=self.environment | proxy, cwd=self.root, capture_output=True, timeout=2 * TIMEOUT)
        assert result.returncode == 0, (interface, result.stdout[-2000:], result.stderr[-2000:])
        return result.stdout


@requires_emulator
def test_browser_git_lfs_and_smb_reach_real_names_on_their_standard_ports(tmp_path):
    scenario = make_scenario(tmp_path, make_node("home"), make_node("office", "office"),
                             make_path("home", "office", 30, loss_percent=0.5))
    with EmulatedNetwork(scenario, tmp_path) as network:
        studio = Studio(network, tmp_path)
        studio.create_files()
        with studio.run_web_server():
            studio.start()
            for interface, options in {"pac": [f"--proxy-pac-url=http://{PROXY}/proxy.pac"],
                                       "hosts": []}.items():
                assert b"signed in" in studio.run_client(
                    interface, "chromium", "--headless", "--no-sandbox", "--disable-gpu",
                    "--disable-background-networking", "--no-first-run", *options, "--dump-dom",
                    "https://assets.studio.test/login")
            for interface in ("http", "socks5h", "dns", "hosts"):
                studio.run_client(interface, "git", "clone",
                                  "https://assets.studio.test/game.git", interface)
                assert (tmp_path / interface / "asset").read_bytes() == ASSET
            for interface in ("dns", "hosts"):
                studio.run_client(interface, "smbclient", "-s", tmp_path / "smb.conf", "-N",
                                  "//nas.studio.test/assets", "-c", f"get asset {interface}.smb")
                assert (tmp_path / f"{interface}.smb").read_bytes() == ASSET


@pytest.fixture
def domain(home):
    """Enables the home's resolver for a domain whose addresses concurrent tests do not share."""
    name = f"studio-{uuid.uuid4().hex[:12]}.test"
    home.config["resolver"] = {"domains": [name]}
    return name


def wait_for_host(node, name, key="address"):
    return wait_until(lambda: next(
        (host[key] for host in node.get_status()["hostnames"] if host["name"] == name), None),
        f"{name} has its {key}")


def send_port(connection):
    connection.sendall(str(connection.getsockname()[1]).encode())


def test_each_port_of_a_range_leads_to_the_same_port_of_the_server(cluster, office, home, domain,
                                                                   start_server):
    first, last = (start_server(send_port)[1] for _ in range(2))
    outside = start_server(send_port)[1]
    service = domain.removesuffix(".test")
    office.config["service"] = [{"name": service, "target": cluster.host, "allow": ["*"],
                                 "ports": f"{first}-{last}", "hostnames": [f"licence.{domain}"]}]
    proxy, forward = home.add_listener("proxy"), home.add_forward(f"{service}.london:{last}")
    cluster.start()

    for name in (f"licence.{domain}", f"{service}.london.vantage", f"{service}.any.vantage"):
        for port in (first, last):
            reply, _ = exchange(proxy, f"CONNECT {name}:{port} HTTP/1.1\r\n\r\n".encode())
            assert reply.endswith(f"\r\n\r\n{port}".encode())
            assert exchange((wait_for_host(home, name), port), b"") == (str(port).encode(), "eof")
    assert exchange(forward, b"") == (str(last).encode(), "eof")
    for suffix, expected in ((f":{outside}", f"and not {outside}"), ("", "names none")):
        assert expected in home.run("nc", f"{service}.london{suffix}", input="",
                                    expected_code=1).stderr


def test_datagrams_and_the_allow_list_apply_to_a_name(cluster, office, home, domain, start_server):
    target = start_server(echo)
    office.add_service("tcp", target, allow=["group:other"], hostnames=[domain])
    office.add_service("udp", target, protocol="udp", hostnames=[domain])
    cluster.start()
    address = wait_for_host(home, domain), target[1]

    assert exchange(address) == (b"", "reset")
    home.wait_for_log(f"{domain}:{target[1]} failed: denied")
    with (socket.socket(type=socket.SOCK_DGRAM) as server,
          socket.socket(type=socket.SOCK_DGRAM) as client):
        server.bind(target)
        server.settimeout(TIMEOUT)
        client.sendto(b"ping", address)
        assert server.recv(100) == b"ping"


def test_cached_address_never_reaches_the_service_of_another_name(cluster, office, home, domain,
                                                                  start_server):
    target = start_server(echo)
    office.add_service("echo", target, hostnames=[f"old.{domain}"])
    cluster.start()
    cached = wait_for_host(home, f"old.{domain}")

    office.config["service"][0]["hostnames"] = [f"new.{domain}"]
    office.reload()
    for _ in range(2):
        assert exchange((wait_for_host(home, f"new.{domain}"), target[1])) == (b"ping", "eof")
        with pytest.raises(ConnectionRefusedError):
            connect((cached, target[1]))
        home.stop()
        home.start()


def test_name_is_omitted_outside_the_domains_and_while_a_local_server_has_its_port(
        cluster, office, home, domain, start_server):
    with socket.create_server(("0.0.0.0", 0)) as local_server:
        port = local_server.getsockname()[1]
        office.add_service("echo", start_server(echo), ports=str(port),
                           hostnames=[domain, f"other{domain}"])
        proxy = home.add_listener("proxy")
        cluster.start()
        assert "Address already in use" in wait_for_host(home, domain, "problem")
        assert "resolver.domains" in wait_for_host(home, f"other{domain}", "problem")
        assert not any(host["address"] for host in home.get_status()["hostnames"])
    script, _ = exchange(proxy, b"GET /proxy.pac HTTP/1.1\r\n\r\n")
    assert domain.encode() in script and b"other" not in script
    home.reload()
    assert exchange((wait_for_host(home, domain), port)) == (b"ping", "eof")


def request_status_code(proxy, request_line):
    return int(exchange(proxy, f"{request_line} HTTP/1.1\r\n\r\n".encode())[0].split()[1])


def test_home_without_an_office_never_takes_a_name_for_unclaimed(cluster, office, home, domain,
                                                                 start_server):
    target = start_server(echo)
    office.add_service("echo", target, hostnames=[domain])
    proxy = home.add_listener("proxy")
    home.start(waits_until_ready=False)
    for request_line in (f"CONNECT {domain}:{target[1]}", "GET /proxy.pac"):
        assert request_status_code(proxy, request_line) == 502
    office.start()
    address = wait_for_host(home, domain)
    assert request_status_code(proxy, f"CONNECT other.{domain}:80") == 403

    home.stop()
    office.stop()
    home.start(waits_until_ready=False)
    assert home.get_status()["hostnames"] == [{"name": domain, "address": address, "problem": ""}]
    assert domain.encode() in exchange(proxy, b"GET /proxy.pac HTTP/1.1\r\n\r\n")[0]
    assert request_status_code(proxy, f"CONNECT other.{domain}:80") == 502


def test_start_without_an_office_publishes_no_name_whose_port_is_in_use(cluster, office, home,
                                                                        domain):
    hosts_path = home.state_directory / "hosts"
    with socket.socket() as local_server:
        local_server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        local_server.bind(("0.0.0.0", 0))
        office.add_service("web", cluster.allocate_address(), hostnames=[domain],
                           ports=str(local_server.getsockname()[1]))
        cluster.start()
        wait_until(lambda: hosts_path.exists() and domain in hosts_path.read_text(), "it is listed")
        home.stop()
        office.stop()
        local_server.listen()
        home.start(waits_until_ready=False)
        wait_until(lambda: domain not in hosts_path.read_text(), "it is omitted")


def test_listeners_of_names_count_against_the_descriptor_limit(cluster, office, home, domain):
    office.start()
    home.start(["prlimit", "--nofile=1024"])
    initial_limit = home.get_status()["max_socket_count"]
    target = cluster.allocate_address()
    office.add_service("tcp", target, hostnames=[domain, f"www.{domain}"])
    office.add_service("udp", target, hostnames=[domain], protocol="udp")
    office.reload()
    wait_for_host(home, domain)
    assert home.get_status()["max_socket_count"] == initial_limit - 5


def test_home_may_not_claim_a_name(cluster, home):
    home.add_service("echo", cluster.allocate_address(), hostnames=["bank.example"])
    home.write_config()
    assert "only an office" in home.run("run", expected_code=2).stderr


def test_proxy_protocol_names_the_member_to_the_server_and_to_haproxy(cluster, office, home,
                                                                      start_server, tmp_path):
    office.add_service("echo", start_server(echo), proxy_protocol=True)
    haproxy = cluster.allocate_address()
    office.add_service("web", haproxy, proxy_protocol=True)
    (tmp_path / "haproxy.cfg").write_text(
        f"frontend web\n mode http\n timeout client 1m\n bind {format_address(haproxy)} "
        "accept-proxy\n http-request return content-type text/plain lf-string %[src]\n")
    forwards = [home.add_forward(f"{name}.london") for name in ("echo", "web")]
    cluster.start()

    with connect(forwards[0]) as connection:
        connection.sendall(b"ping")
        body = receive_exactly(connection,
                               struct.unpack("!14xH", receive_exactly(connection, 16))[0])
        assert body[36:] == b"\xe0\0\x07home-17\xe1\0\x07artists"
        assert receive_exactly(connection, 4) == b"ping"
    with run_server_process(haproxy, ["haproxy", "-db", "-f", tmp_path / "haproxy.cfg"]):
        reply, _ = exchange(forwards[1], b"GET / HTTP/1.0\r\n\r\n")
    assert reply.endswith(socket.inet_ntop(socket.AF_INET6, body[:16]).encode())


OWNER_LINE = b"127.0.0.1 caf\xe9\r\n"
MANAGED_LINE = b"127.128.0.1 a.example # managed by vantage\n"
OUTPUT_LINES = MANAGED_LINE + b"::ffff:" + MANAGED_LINE


@pytest.fixture
def hosts_file(home, tmp_path):
    home.config["resolver"] = {"domains": ["example"]}
    home.write_config()
    (tmp_path / "hosts").write_bytes(OWNER_LINE)
    return tmp_path / "hosts"


def test_sync_hosts_adds_only_allowed_names_and_keeps_the_rest_of_the_file(home, hosts_file):
    hosts_file.chmod(0o664)
    (home.state_directory / "hosts").write_bytes(
        MANAGED_LINE + MANAGED_LINE.replace(b"example", b"public.test"))
    with subprocess.Popen([VANTAGE, "sync-hosts", "--config", home.config_path,
                           "--output", hosts_file]) as process:
        try:
            wait_until(lambda: hosts_file.read_bytes() == OWNER_LINE + OUTPUT_LINES, "it is added")
            with hosts_file.open("wb") as writer:
                # The command polls the truncated file meanwhile.
                time.sleep(2.5)
                writer.write(2 * OWNER_LINE)
            wait_until(lambda: hosts_file.read_bytes() == 2 * OWNER_LINE + OUTPUT_LINES,
                       "it is added again")
        finally:
            process.terminate()
    assert (process.returncode, hosts_file.read_bytes()) == (0, 2 * OWNER_LINE)
    assert hosts_file.stat().st_mode & 0o777 == 0o664


@pytest.mark.parametrize("create", [os.mkfifo, lambda path: path.write_text("root:secret\n")])
def test_sync_hosts_rejects_a_bad_source_and_removes_its_lines(home, hosts_file, create):
    hosts_file.write_bytes(MANAGED_LINE + OWNER_LINE)
    create(home.state_directory / "hosts")
    assert "secret" not in home.run("sync-hosts", "--output", hosts_file, expected_code=1).stderr
    assert hosts_file.read_bytes() == OWNER_LINE


def test_unit_allows_standard_ports_and_starts_the_hosts_helper():
    unit = (REPOSITORY / "packaging/vantage.service").read_text()
    assert re.findall("^(.*)=CAP_NET_BIND_SERVICE$", unit, re.MULTILINE) == [
        "AmbientCapabilities", "CapabilityBoundingSet"]
    assert "Wants=vantage-hosts.path" in unit


@pytest.mark.parametrize("name", ["vantage.service", "vantage-hosts.service", "vantage-hosts.path"])
def test_retried_starts_of_the_daemon_reach_no_start_limit(name):
    assert "\nStartLimitIntervalSec=0\n" in (REPOSITORY / "packaging" / name).read_text()
