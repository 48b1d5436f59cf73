# A Version 2 link honours conditions that it does not sign

Kind: security. Status: fixed. Found by: the review of commit fa590a3d.

**How it showed.** An application presigned a put with `If-None-Match: *`, and its own client got 412 as intended. Any other holder of the link could leave the header out, and overwrite the object.

**Cause.** Version 2 signs no `If-*` header. Cairn honoured one all the same, so nothing told the application that its link did not bind.

**Fix.** A Version 2 write that carries an `If-*` header gets 403, which says to presign with Version 4. So the mistake shows at the first honest use. Reads keep their conditions: browsers send them unasked, and to drop one gains nothing.

**Where else it was sought.** `?legal-hold`, `?retention` and `x-cairn-*` were refused already, and the first two now have a test. `x-amz-if-match-size` and the headers of a lock are signed. A form's conditions are fields, which its policy covers.

**Test.** `test_a_write_cannot_carry_a_condition_which_its_holder_could_drop` in `one_reading.py` fails without the fix.

**Cost.** No call. A client that sends a condition with one of boto3's default links must be given a link of Version 4.

## Version 2 is now off

Whoever was given such a link could still use it without the condition, and one for `?legal-hold` or `?retention` as a plain put or get. So from feature level 4 on, Version 2 links and forms get 403 unless `s3.presigned_v2` is set. `defaults.Links` fails without that.

boto3 presigns with Version 2 only in Amazon's oldest regions, so clients need another region:

| Option | Why, or why not |
|---|---|
| Change the default of `s3.region` | Every client that assumes `us-east-1` would be refused, and so would those of an upgraded cluster. |
| Take any region | A client could no longer find the cluster's own from the error. |
| Take `cairn` too | OpenTofu's provider checks a region's name unless told not to. |
| **Take `us-east-2` too, and print that** | A request is answered as if the cluster were in the region that it signed for, so nothing changes for `us-east-1`. |

A repeated CreateBucket gets 409 in `us-east-2`, as at Amazon. OpenTofu relies on that there, and would otherwise adopt a bucket that exists.

No server can prevent that while plain links of Version 2 work. In one run, an owner has boto3 presign a plain put, and its holder sends it. In the other, the owner asks at the same second for a conditional put, or for a legal hold, and the holder leaves that out.
The signature is the same, so the node receives the same bytes, and it must serve the first. `test_a_version_2_link_for_a_condition_or_a_lock_has_the_signature_of_a_plain_one` in `left_open.py` checks that premise.
