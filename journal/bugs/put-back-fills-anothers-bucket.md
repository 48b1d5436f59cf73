# `put-back` fills another tenant's bucket of the same name

Kind: wrong answer. Status: fixed. Found by: a tester of the operator's procedures.

**How it showed.** On the kept side, Alice removed her private bucket, and Bob created one of that name. After `put-back`, Bob could read Alice's objects.

**Cause.** The bucket was found by its name alone, and only a removal that the disk knew of counted.

**Fix.** In the disk's own cluster, the bucket must have the exported id, unless the operator names another with `--into` or in `export.json`. `--disputed` does not say that, as it is given for other reasons.
A removal that the cluster knows of counts too. Each write carries the id, so a bucket that takes the name during a run gets nothing.

**Where else it was sought.** Two sides that each created the name are now told apart in the same way. In another cluster ids mean nothing, so the name still decides there. The console's download links already carry the id.

**Test.** `put_back_writes_what_the_diverged_side_added_and_undoes_nothing_of_the_kept_side`.

**Cost.** A bucket that the operator creates again takes `--only NAME --into NAME`.
