# `join` left a node that could not reach the mesh

**Found by** the independent, model-run test of durability. It kept a configuration whose seeds were
gone.

**Cause.** The token's addresses were stored only in a new configuration.

**Fix.** It saves the address that answered in `state_dir`, and a node that reaches no office at its
start asks there.

**Test.** `test_joined_node_finds_the_mesh_although_its_seeds_are_wrong`.
