"""Injects faults into a loaded mesh of real daemons, and checks the applications' history."""
