# Two tests on real processes fail by chance

Kind: checks. Status: fixed. Found by: a run of all tests.

**`a_secret_that_would_split_the_cluster_is_not_taken_up`** met a fault of `cairn dev`. Its registry reads the secret's file twice a second, and took it only if that was the very next pass of a rotation.
A pass may last just until the nodes have seen it. By the logs the registry had missed the first, and it then refused all later ones. It now takes any file that shares a secret with what it holds. No test forces the missed pass.

**`a_node_is_ready_for_as_long_as_it_reaches_a_quorum`** waited for a complaint that is meant to pass: once the map has both peers as silent, the survivor serves reads alone and is ready again.
In two runs the complaint showed in 3 and in 1 of 60 looks, 0.2 s apart. The test now turns lone reads off, and the complaint then stayed in all 44 later looks.
