"""A home reaches the signer to which another office has referred it."""

from cluster import wait_until
from emulation import requires_emulator
from hosts import OFFICE_ADDRESS, create_hosts
from members import add_joined_node, invite, open_stream, revoke, wait_until_voting
from servers import echo


def test_home_remembers_the_office_that_enrolled_it(cluster, office, start_server):
    office.start()
    token = invite(office)
    paris = cluster.add_node("paris", "office", ["--intermediate"])
    paris.add_service("echo", start_server(echo))
    paris.start()
    wait_until_voting(office, paris)
    paris.run("ca", "retire", "--dir", cluster.ca_directory, "london")
    member = add_joined_node(cluster, token, "member")
    revoke(paris, "london")
    office.stop()
    member.start()
    assert open_stream(member, "echo.paris").stdout == "ping"


@requires_emulator
def test_expired_home_follows_a_referral_without_udp(cluster, office):
    signer_address, seed_address = OFFICE_ADDRESS, "192.0.2.10"
    paris = cluster.add_node("paris", "office", seeds=[(signer_address, 7400)])
    home = cluster.add_node("home-17", "home", ["--lifetime", "1s", "--renewable"],
                            seeds=[(seed_address, 7400)])
    home.config["listen"] = "0.0.0.0:7400"
    with create_hosts() as (office_host, home_host):
        office_host.run_ip(f"address add {seed_address}/24 dev eth0")
        home_host.run_nft("table ip filter { chain input { type filter hook input priority 0;"
                          "ip protocol udp drop; }; }")
        for node, address in ((office, signer_address), (paris, seed_address)):
            node.config |= {"listen": f"{address}:7400", "listen_tcp": f"{address}:443"}
            node.start(office_host.wrapper)
        home.write_config()
        wait_until(lambda: "expired" in home.run("doctor", expected_code=None).stdout,
                   "the certificate has expired")
        home.start(home_host.wrapper, waits_until_ready=False)
        home.wait_for_log("certificate renewed")
