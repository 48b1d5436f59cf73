# Showing strangers' objects beside the admin token

**Problem.** The console holds the admin token, and its bucket browser shows names and bytes that anybody with a key may have put. A preview or a
download is an `<img>` or a link, to which a browser cannot add the token. This was decided by reasoning; the browser test is the only measurement.

| Option | |
|---|---|
| A session cookie | Cookies ignore ports. It would also go to the S3 port of the same host, where an uploaded page is served as HTML and is same-site. |
| Fetch with the token, and show a blob | A 2 GB download would sit in the tab's memory, and a blob keeps the console's origin if it is opened. |
| Presigned S3 URLs | The console would need an access key, and the browser a route to the S3 port. |
| **A signed link for each listed object, good for ten minutes** | Chosen. It is an HMAC of the bucket, the key and the time, under the token. |

Every object leaves the admin port as an `application/octet-stream` attachment, whatever it claims to be. Browsers still show such bytes in an
`<img>` if they are a raster image, and never if they are SVG. The page builds everything from text nodes, and its policy requires trusted types, so
a later `innerHTML` would fail instead of running.

`tests/console` uploads a page, a drawing with script, that drawing named `.png`, and keys made of markup, and clicks on each in Chromium.

**Reading a disk offline** had a like problem: opening a store takes a checkpoint, and so would change the evidence. Instead of a read-only mode in
the store, `cairn check-disk` opens it through a device that keeps writes in memory. The test compares the file before and after.
