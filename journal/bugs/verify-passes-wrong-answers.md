# `cairn verify` passes eight kinds of wrong answer

Kind: wrong answer. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

Behind a proxy that lied, it passed a refused put that was stored, wrong ETags from puts, completions, gets by version and listings of versions, a wrong version id, a wrong `Content-Range`, and a listed key that was never put.

## Cause

It read only a part of each answer, and let any write with an error take effect.

## Fix

It checks those, and records a 4xx or 501 with an S3 code as refused.

## Where else it was sought

A listing of versions could also show another key, or a size that was never put. `cairn bench` shares the rule for refusals.

## Test

`verify_finds_each_flaw` (`bench/tests/stores/main.rs`) has four more flaws, and there is `a_value_comes_with_the_id_that_its_put_got`. That store has no versions, so only the review's proxy has tried wrong ETags of those.

## Cost

None for the cluster.
