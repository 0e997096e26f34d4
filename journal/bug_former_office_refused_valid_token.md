# An expired office refused another office's valid token

**Found by** a rerun of the case of [the expired only office](bug_replacement_of_expired_office_gave_names_away.md).

**Cause.** After 2 s, a join asks every address of its token. An expired or revoked signer counts only itself, so it answered with a final
"the token is unknown".

**Fix.** It ignores the joins that are addressed to another office.

**Cost.** None.

**Test.** `FormerOfficeIgnoresTheJoinsOfAnother`.
