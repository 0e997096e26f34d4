# Removing a library service's only allow list kept its streams

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** A listener relied on a `[[service]]` entry without `target`. After a reload without that entry, new streams were
denied, but open and queued ones still delivered data.

**Cause.** A reload checked streams only against the entries that still existed.

**Fix.** The local API records the services whose latest listener gave no allow list, and denies their streams when the entry goes.

**Cost.** None.

**Tests.** `test_backlog_yields_no_data_after_access_ends[remove]` failed without the fix.
`test_listener_with_its_own_allow_list_keeps_its_backlog_without_an_entry` covers the other case.
A model-run review found that the first version missed a second removal (`test_each_removal_of_its_entry_ends_a_listeners_streams`).
