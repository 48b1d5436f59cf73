# Anybody can fill the log at 100 MiB a second

Kind: security. Status: fixed. Found by: the review of commit 13e223f.

## How it showed

200 TLS greetings with a bad server name of 60 KB wrote 57 MiB in half a second, through any port that speaks TLS.

## Cause

`rustls` logs such a name as a warning. From reading, each `500` was a warning too, and anybody can repeat the get of a damaged public object.

## Fix

`rustls` and `s3s` are silent underneath whatever `CAIRN_LOG` says, unless it names them (`process/src/system.rs`). One failed request in ten seconds is a warning, with the total so far.

Attacked: staged gets of an object that is damaged beyond its first window. Each wrote a warning of its own, with the key. They are now limited in the same way.
While a restored registry was behind the disks, each write of a newer key logged an error. That too is now one in ten seconds.

## Test

`bad_greetings_do_not_fill_the_log_whatever_its_level`. For failed requests, `test_a_damaged_object_is_asked_for_again_and_again` in `cairn/tests/s3/attacks.py`. For the restored registry, `writes_of_a_key_that_is_newer_than_the_map_log_one_error_in_ten_seconds` (`cluster`).

## Cost

To find every `500` by its request id, set `CAIRN_LOG=info,cairn_s3=debug`.

An [outside check](../checking-the-promises-again.md) for secrets in the log can no longer be staged with `CAIRN_LOG=trace`, as it looks for a `TRACE` line and only `rustls` wrote any in its scene; with `CAIRN_LOG=trace,rustls=trace,s3s=trace` it runs, and passes.
