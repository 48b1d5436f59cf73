# Our nginx file sends a write again when its node dies

Kind: lost data. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

A node was killed between a delete's commit and its answer. The delete acted again through another node, and removed a put that had been acknowledged in between. Conditional writes that had acted got 412 or 404.

## Cause

By default nginx repeats a `PUT` or `DELETE` at the next server after an error.

## Fix

`deploy/nginx.conf` turns that off. A write gets another try only if nginx has sent no byte of it, so a node that is already dead still fails no request. The manual asks the same of every balancer.
A node [cannot do it for them](../what-a-client-is-told.md).

## Elsewhere

HAProxy repeats only after a failure to connect, and its file now says so.

## Test

`Unanswered` in `front_doors.py`. Its `KilledAndPaused`, with random load, passed on the old file in the one run tried, which is why the fault is also staged.

## Cost

Writes that are under way at a node that dies get 503.
