# The denial of a manifest's grant left its version open

**Found by** an independent, model-run review of 8ca308d2.

**Symptom.** A reader that lost access after it had announced itself only to the manifest's swarm could fetch the version from the manifest's sources until its grant expired.
An unmodified reader stops by itself.

**Cause.** One grant had become valid for both swarms, but a denial still applied to the one swarm that had issued it.

**Fix.** The origin denies a manifest's grant in both swarms. A source merges the denials of a version and its manifest, also if it begins to serve the version only later.
At first, it forgot a denial with the offer, so ending the manifest's offer before the version's began reopened the version. It now keeps the denials of its last eight ended offers that had any.

**Test.** `ManifestDenialTest`.
