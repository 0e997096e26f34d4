"""Runs scenarios against real processes on an emulated WAN. See docs/testbed.md."""
