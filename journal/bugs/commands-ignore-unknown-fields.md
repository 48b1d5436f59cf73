# A command with a misnamed field does the widest thing

Kind: wrong answer. Status: fixed. Found by: a tester of the operator's tools.

## How it showed

`declare-lost` with `id` for `disk` lost all of a node's disks, and `grant` with `prefixes` granted the whole bucket.

## Cause

Unknown fields were ignored, and a missing one means all.

## Fix

`POST /v1/commands` answers 422 to any field that the parsed command lacks.

## Where else it was sought

A node's file already refuses unknown settings.

## Test

`a_command_with_a_misnamed_field_is_refused_and_does_nothing` (`cairn/tests/operation/admin.rs`).

## Cost

A script that sends extra fields must drop them.
