"""Benchmarks of an artist's session with real programs: a display, TigerVNC, HTTP/2 and ssh."""
