# A batch of deletes shares its thread

**The problem.** [An earlier check](attacking-rights-and-setup.md) found a policy that takes 0.3 s to match against 1,000 long names. A refused delete waits for nothing, so all of that was one piece.

Only the last option was built.

| Option | Why not |
|---|---|
| A matcher that takes linear time | It replaces a library by our own code, in the check of rights. |
| Yield in each delete | Hundreds run side by side in one task, and would wake together. To start them slowly would break up their shared calls. |
| **Match all names first, and yield after each millisecond** | Chosen. |

Each delete still checks, when its turn comes, that the key has not been revoked. It does not match the policy again, as that cannot change.

**Cost.** The processor time is the same, and the rights of each name are looked up twice. `other_tasks_run_between_slow_checks_of_a_batch` holds the slicing, but not that a batch uses it.
