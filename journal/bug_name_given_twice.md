# A partition gave one name to two machines

**Found by** the independent, model-run test of membership. Each side enrolled it with its own token.

**Cause.** The quorum depended on the token's creator.

**Fix.** More than half of all offices, for every token: [the quorum rule](office_quorum.md).

**Cost.** A mesh of two offices enrols only while both are up.

**Test.** `EvenSplitTest`, `RandomEnrolmentTest`.
