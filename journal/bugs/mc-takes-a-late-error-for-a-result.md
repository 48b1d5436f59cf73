# `mc mv` destroys an object when its copy fails after the early `200`

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

`mc mv` renamed eleven objects of 60 MiB on disks that could not hold them all twice. It exited with 0, and up to four objects were at neither name. A pause of the nodes did the same.

## Cause

A late error was a whole answer with well-formed XML, and mc takes any such document for a result. And each copy was asked only whether it fitted alone, so they ran out of room together, long after their `200`.

## Fix

A late error is left without `</Error>`, in [an HTTP body that is whole](a-cut-copy-misleads-the-aws-cli.md) (`s3/src/keep_alive.rs`). That holds for copies to parts too. A completion never answers early.

Before its first byte, a copy asks its members for its own size and what the node's other copies have yet to write there (`cluster/src/coordinator/copies.rs`). It uses the existing message for room.
Writes through other nodes are not counted, so a copy can still fail late. [The options](../what-a-client-is-told.md).

## Elsewhere

No other write sends its status before its outcome. With a copy made to fail late, mc (also through both balancers) and obstore gave an error and kept the source.
s5cmd, pyarrow, minio-py and Python's s3fs tried again and succeeded. The FUSE s3fs was not tried.

## Test

`test_a_late_error_is_whole_as_http_but_not_as_xml` in `long_copy.py`, and `a_copy_that_will_not_fit_beside_the_others_is_refused_before_its_first_byte`.
`late_failures.py` shows that the AWS CLI, rclone and s3cmd cope with it. mc is not in Debian 12, so the tests do not run it.

Three tests in `long_copy.py` expected the whole `<Error>` that was the bug. They now expect open XML.

## Cost

A client may report a broken answer and not the error's code, and may repeat a copy that cannot succeed. A copy of more than one window takes one more round trip while others run on its disks.
