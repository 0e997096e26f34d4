"""Runs scenarios against real processes on an emulated WAN. See docs/internals/testbed.md."""
