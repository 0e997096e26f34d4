"""The fault campaign for releases: peer distribution, mirrors and `any:`."""
