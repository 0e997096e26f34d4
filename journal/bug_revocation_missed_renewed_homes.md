# `ca revoke` of a retired office revoked offline homes without confirmation

**Found by** the independent, model-run test of the operator's tools. After a restart it counted 5 of 12 homes.

**Cause.** Without a home's record, any certificate from another signer counted as a move, even the older one that the retired
office had renewed. A saved record that predated the renewal had the same effect.

**Fix.** Only a record shows a move, and only if the retired office's certificate does not renew the record's.

**Cost.** If no office holds the record of a home that has moved, it is counted until it runs again.

**Test.** `HomeDependsOnARetiredOfficeUntilItsRecordShowsAMove`.
