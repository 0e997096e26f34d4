# nginx 1.22 rejected the PROXY header of a member with a few groups

**Found by** an independent, model-run test (reports-10). nginx before 1.23.2 reads at most 107 bytes of it on a TLS listener.

**Cause.** The header always had all groups.

**Fix.** `proxy_protocol_groups = false` omits them. The default stays, because servers that follow the 0.3.0 manual authorize by them.

**Test.** `test_connection_whose_header_has_a_removed_group_is_reset` checks both forms.
