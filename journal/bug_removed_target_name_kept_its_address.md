# A target whose DNS name was removed kept its address

**Found by.** An independent, model-run test.

**Symptom.** A workstation's DHCP lease ended, and its service reached the machine that got the address next, also 190 s later and after a reload.

**Cause.** "No such name" and "DNS is down" were one error, which kept the last addresses.

**Fix.** `EAI_NONAME` and `EAI_NODATA` remove the addresses, [once a name server confirms them](bug_dns_outage_removed_a_target.md). A reload looks the targets up again.

**Cost.** A name server that wrongly denies a name stops the service until it is corrected. The old address is still used until the next lookup, at most 90 s later.

**Test.** `test_removed_name_of_a_target_loses_its_address`.
