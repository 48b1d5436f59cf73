# Members go on serving old values after they have learned that their registry was restored

Kind: wrong answer. Status: fixed. Found by: whoever attacked the fix for restored registries.

## How it showed

A node gave a false 404 just after it had logged that the registry lacks changes. Staged on real processes, with a mistaken `trust-registry`: the node that knew better returned, and the other two went on
giving 25 wrong answers in 52 until the registry was rebuilt.

## Cause

Two members answer without the third if each finds its last report in the registry. They did so in a registry that they knew to be restored, or empty. The guide said that they carry on as if it were down.

## Fix

Now they do. Such a registry bears nobody out. What was served before they were told is still the price of a wrong `trust-registry`, and so are keys whose three members all went back, and reads with `memory_snapshots = false`.

The first fix went by the registry's last error. A moment without an answer replaced that, and the members denied the key again when the registry was back. A node now holds its refusal until it can follow the registry again.

## Test

`members_that_are_told_of_a_restore_deny_no_key_without_the_third` and `members_do_not_forget_a_restore_when_the_registry_is_away_for_a_moment`.

## Cost

Until a lost or restored registry is rebuilt, keys with a member away give errors.
