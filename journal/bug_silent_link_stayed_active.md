# A home kept its silent link to an office's old address

**Found by** the simulated campaign: `--anycast` seed 16000360 at 0fa2537.

**Symptom.** Two offices changed their addresses 5 s apart, and the third restarted. A home's upload stalled for 3.64 s.

**Cause.** The home opened a link to each new address at once. That link's only packet came within 0.5 s of the old link's last,
so the old one stayed active. Only a packet makes another link active, and an unused link gets none. A link to a shared office
then took 8 s to go down.

**Fix.** While the active link is silent, a node probes each other link that has received later. The answer makes that one active.

**Cost.** A probe every 100 ms until then.

**Test.** `SharedOfficeTest.HomeUsesItsLinkToTheNewAddressWithinThreeSeconds` failed without the fix, in 3 of its 12 seeds.
