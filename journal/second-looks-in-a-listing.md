# Second looks in a listing

**The problem.** Two scripts showed listings that [failed or hung beside deletes by id](bugs/a-listing-follows-deletes-by-id.md). A listing is no snapshot: each name need only be right at some moment of the call. But a second look judged every later name anew.
Only the chosen design was built. The others were ruled out by argument.

| Option | Why not |
|---|---|
| End the page at the first unsure name | A page could be empty and yet truncated, with a deleted key for its marker. Clients that go on from their last key would stop or loop. |
| A deadline in place of eight looks | It turns the hang into an error, and the error into a slower one. |
| Look again at each unsure name by itself | After a purge of 30,000 markers that is 90,000 calls for each listing, until the floor has passed them. |
| Walk again from the first unsure name to the last | Two busy names far apart would fail the page as before. |
| **One such walk if there are over 16, then each of the rest by itself** | Chosen. The set of unsure names only shrinks. |

One name is enough to show a common prefix, so the rest of that is skipped. If the second look finds that name gone, the listing goes on just after it. From then on it skips only for names that are sure, or a deleter could make it start over at each one.
