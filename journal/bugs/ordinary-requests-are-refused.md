# Requests within every stated limit are refused

Kind: error. Status: fixed. Found by: the review of commit fa590a3d.

| How it showed | Cause | Fix |
|---|---|---|
| Terraform and OpenTofu could set no lifecycle rule. | They always send `x-amz-transition-default-minimum-object-size`, whose name looked like a condition. | Its default is accepted, and given back. The other value is refused, as it would not read back. |
| A put with 90 entries of metadata got a bare 431. | `hyper` allows 100 headers. So did the check of a signature, with a number of its own, which the test found once the first was raised. | Both allow 768, as does `deploy/haproxy.cfg`. 632 entries fit into 8 KiB. |
| Metadata that is not ASCII could not be put back. | It is answered in Base64, which was then counted. | Such a value counts as what it encodes. It is stored as it was sent. |
| boto3 reported 500 for a batch delete of a key with U+0001, though that was deleted. | The answer repeated the key, which XML 1.0 cannot carry. | [The key is left out](../which-names-there-may-be.md#keys-that-xml-cannot-carry). An error names it in its message, as in a URL. |

**Where else it was sought.** CreateMultipartUpload, ListParts, CompleteMultipartUpload and a form's answer repeated the key too, and are mended. boto3 sent the first five times, and so began five uploads.
A query may have 128 parameters, which bounds the metadata that a presigned URL carries. That gives a clear error, and is now in the manual. Python's `http.client` itself reads only 100 headers of an answer.

**Test.** `no_request_within_the_stated_limits_is_refused` and `an_odd_key_works_throughout_or_is_refused_at_once`, each of whose cases fails without its fix. Also `test_hundreds_of_entries_of_metadata_get_through`, through both balancers.

**Cost.** `hyper` makes two more allocations for each head. Over 5,000 small gets on a busy machine, that did not show: a node took 156 and 236 µs for each before, and 152 and 192 after. A connection whose head of 5 KiB had 700 headers took 121 KiB, so a head with over 100 is charged 160 bytes for each until it is authenticated: `test_short_heads_have_hundreds_of_headers`.
