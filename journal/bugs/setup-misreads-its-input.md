# `setup` misreads addresses and zones, and replaces missing secrets

Kind: wrong answer. Status: fixed. Found by: the review of commit fa590a3d.

## How it showed

`127.0.9.011` became `.9`. `Zürich` in two Unicode forms made two zones. A repeat without the secret and the token made new ones, and locked `admin` out.

## Cause

Addresses went to the system's resolver, zones were compared unnormalized, and secrets were made whenever they were missing.

## Fix

It refuses numbers that are no plain address, and zones that are alike under NFKC or differ in the kind of a dash. It makes secrets only for a new cluster. Letters of different scripts that look alike still pass.

## Where else it was sought

A node that joins goes through the same check of zones, and `status` warns of existing ones.

## Test

`a_list_that_could_not_form_a_cluster_is_refused`, `a_zone_that_only_looks_like_another_is_refused` and `a_repeat_makes_no_new_secret_in_place_of_one_that_is_missing`.

## Cost

One more library, `unicode-normalization`.
