# A member of etcd that is left over hides that the others were restored

Kind: wrong answer. Status: fixed. Found by: whoever attacked the fix for restored registries.

## How it showed

On real processes. The nodes listed two of etcd's three members. One of those was paused, the other two were restored with two machines, and it was woken as the nodes started. 26 of 58 keys were answered wrongly.

## Cause

A run went on while half of the *listed* members were in a known process. [The first repair](a-restored-registry-is-believed.md#attacks) passed over a member with no leader, but one that wakes still believes in its leader.

## Fix

It takes most of all the members that etcd has, or had when the run was last checked, and each counts once however often it is listed. The rule about leaders is gone. A client that sees too few cannot tell, and takes etcd to have restarted. It no
longer puts the few that it sees on record under the old run.

## Test

`nor_does_one_that_still_believes_in_its_leader`, on a real etcd.

## Cost

One more call for each check. Unless most members are listed (a load balancer counts as one), each node that starts waits for all the others.
