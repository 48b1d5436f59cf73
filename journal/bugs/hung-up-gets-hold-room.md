# Gets that have hung up keep old versions, which take room

Kind: errors. Status: open. Found by: the review of commit fa590a3d.

**How it showed.** Ten seconds after a flood of ranged gets that hung up, disks that held 9% showed 28 to 53%. It takes overwrites or [changes of tags](tags-starve-a-copy.md#what-is-left) meanwhile.

**Cause.** A body that turns to another member opens it with `ask_once` (`try_members` in `cluster/src/body.rs`). If it is dropped before the answer, the lease lasts its term. The floods had thousands of resumed streams, but that this is their only leak is not proved.

**Fix.** None was tried. It should release a lease whose answer comes late, as `open_or_release` does.

**Test.** `known_issue_a_get_that_hangs_up_as_it_turns_to_another_member_holds_room`.
