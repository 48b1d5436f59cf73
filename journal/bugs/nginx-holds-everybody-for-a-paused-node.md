# Behind nginx, one paused node stops all clients for a minute

Kind: hang or crash. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

Eight clients that read in a loop were served nothing for 50 s after a node was paused.

## Cause

nginx has no health checks. It took the nodes in turn, so each client soon waited 60 s at the paused one.

## Fix

`deploy/nginx.conf` chooses the node with the fewest requests. A read's first try ends after 10 s of silence. Its next has 60 s, so a read that is merely slow still succeeds.

## Elsewhere

HAProxy's file has health checks and `leastconn`.

## Test

`WithNoHealthCheck` in `front_doors.py`.

## Cost

A read that takes over 10 s to begin is done twice, and a download that a node leaves silent for 10 s is cut. A write at the paused node still waits 60 s, as it must not be repeated.
