# Modes spread through hard links

**Found by** the independent, model-run test of field conditions.

**Symptom.** Two linked files got one mode, and an update changed a linked snapshot.

**Cause.** An unchanged file got its attributes in place.

**Fix.** A linked file whose mode or time differs is replaced by a local copy.

**Cost.** That file no longer shares its blocks.

**Test.** `test_new_attributes_do_not_spread_through_hard_links`.
