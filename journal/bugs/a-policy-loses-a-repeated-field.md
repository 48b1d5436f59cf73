# A policy that repeats a field loses part of its `Deny`

Kind: security. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** A `Deny` with `Resource` twice was accepted, and the credentials read what the first had named.

**Cause.** Statements were read through `serde_json::Value`, and conditions through a map. Both keep only the last of a repeated key.

**Fix.** Every level is read straight into a struct, which refuses a repeated field.

**Elsewhere.** The parameters of `AssumeRole` were already refused when repeated. A form's policy is read by `s3s`, which takes the last value if one condition names its field twice. That is left: it allows only a value that its signer wrote.

**Test.** `test_a_policy_that_repeats_a_field_is_refused`, in `crates/cairn/tests/s3/narrow_attacks.py`.

**Cost.** Such a policy now gets `MalformedPolicyDocument`.
