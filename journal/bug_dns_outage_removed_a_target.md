# A DNS outage removed a target's address

**Found by.** An independent, model-run test.

**Symptom.** With `hosts: dns files` or `files dns myhostname` in `nsswitch.conf`, a service refused every stream while the name server was down. Release 0.3.0 kept the address.

**Cause.** [The removal of a deleted name's address](bug_removed_target_name_kept_its_address.md) took `EAI_NONAME` for proof. glibc returns the status of its last module, which hides the failure of `dns`.

**Fix.** Before it drops addresses, the node asks the name server itself (`res_nsearch`; on Windows `DnsQuery`). Only NXDOMAIN or NODATA for both families removes them.

**Cost.** Up to two more searches for a failed lookup of a name that has addresses. A name that is deleted from `/etc/hosts` keeps its address while no name server answers. The Windows body was compiled, not run.

**Test.** `test_target_keeps_its_address_while_dns_is_down`.
