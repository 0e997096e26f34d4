# A DNS outage removed a target's address

**Found by.** An independent, model-run test.

**Symptom.** With `hosts: dns files` or `files dns myhostname` in `nsswitch.conf`, a service refused every stream while the name server was down. Release 0.3.0 kept the address.

**Cause.** [The removal of a deleted name's address](bug_removed_target_name_kept_its_address.md) took `EAI_NONAME` for proof. glibc returns the status of its last module, which hides the failure of `dns`.

**Fix.** Before it drops addresses, the node asks the name server itself (`res_nquery`; on Windows `DnsQuery`). Only NXDOMAIN or NODATA for both families removes them, on Linux for the name itself and in each search domain.
The first version used `res_nsearch`, which reports the status of the bare name, and so hid the outage of a search domain's server. Another such test found that.

**Cost.** Up to two more queries for each candidate name, for a failed lookup of a name that has addresses. A name that is deleted from `/etc/hosts` keeps its address while no name server answers. Only the first six search domains are asked. The Windows body was compiled, not run.

**Test.** `test_target_keeps_its_address_while_dns_is_down`, `test_target_keeps_its_address_until_every_search_domain_denies_it`.
