# A policy takes a list for an object

Kind: security. Status: fixed. Found by: a tester of the fix for policies that repeat a field.

**How it showed.** `"Condition":[]` was accepted, as no condition.

**Cause.** `serde` reads a struct from a list too, as its fields in order. So `"Condition":[{"s3:prefix":"a/*"}]` was taken for `StringEquals`, and a statement could be a list.
Nothing that was written was dropped, but a `Deny` in that form denied less than a writer who meant `StringLike` would expect.

**Fix.** The policy, its statements, their conditions and each comparison must be in braces.

**Where else it was sought.** Those are all four structs of a policy. A token holds the parsed policy, and no JSON.

**Test.** `test_what_is_not_understood_in_a_policy_is_refused` in `narrow_rights.py` has four such policies, and fails without the fix.

**Cost.** None.
