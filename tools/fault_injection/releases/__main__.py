"""Command line of the fault campaign for releases. Needs root."""

from fault_injection.commands.command_line import run_command_line
from fault_injection.releases.campaign import run_campaign
from fault_injection.releases.checker import check_history

run_command_line("releases", __doc__, run_campaign, check_history)
