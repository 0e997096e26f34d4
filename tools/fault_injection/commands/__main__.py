"""Command line of the fault campaign for transfers and membership. Needs root."""

from fault_injection.commands.campaign import run_campaign
from fault_injection.commands.checker import check_history
from fault_injection.commands.command_line import run_command_line

run_command_line("commands", __doc__, run_campaign, check_history)
