"""Command line of the fault campaign for the membership log. Needs root and loop devices."""

import argparse

from fault_injection.commands.checker import check_history
from fault_injection.commands.command_line import run_command_line
from fault_injection.membership_log.campaign import run_campaign

options = argparse.ArgumentParser(add_help=False)
options.add_argument("--offices", dest="office_count", type=int, choices=range(3, 10), default=4)
run_command_line("membership_log", __doc__, run_campaign, check_history, [options])
