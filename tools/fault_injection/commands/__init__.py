"""Runs transfer and membership commands on real daemons under faults, and checks their history."""
