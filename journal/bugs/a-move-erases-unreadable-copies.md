# A move erases every copy of an object that cannot be read just then

Kind: lost data. Status: open. Found by: a tester of the operator's tools.

**How it showed.** One bit of each copy of 60 objects read wrong for a while. Their holders were drained meanwhile. When the fault had passed, all 60 still gave
errors, though their bytes lay intact in the old holders' files. Merely adding two nodes lost 8. With no move, none was lost. Commit c8219df does the same.

**Cause.** A newcomer that finds no good copy takes the record of a loss, so that the move can end. The disk that has left then counted a copy that it could not
read as handed over, once the members had its intact blocks. The block that failed two reads was erased, on one disk after another.

**Test.** `known_issue_a_move_erases_every_copy_that_cannot_be_read_just_then`.
