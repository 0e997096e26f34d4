# Equally near offices got unequal shares of the homes

Listed as a known issue after a model-run review. In the simulator, three such offices got 44%, 31% and 25% of 240 homes.

**Cause.** The random part of an office's cost was the XOR of two IDs. So a home chose the office with the longest common
prefix, and the shares were powers of two: 0.5 to 2 times the equal share among up to eight offices.

**Fix.** The XOR is multiplied by an odd constant. Its only cost is that a home may choose another of its equal offices after
the upgrade.

**Test.** `OfficeSelectorTest.PerturbationGivesEquallyNearOfficesEqualShares`: within 12% for 6,000 homes.
