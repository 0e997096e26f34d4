"""A fault campaign for the membership log, on real daemons."""
