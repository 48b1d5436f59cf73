# A Debian package

**The problem.** An earlier study followed the guide with the systemd unit, and got "Permission denied". The unit ran as `cairn` and read `node.toml`. `cairn setup` wrote `n1.toml` in a folder
that only its owner could read, and no step changed the owner. The unit's advice to format with `sudo -u cairn` ran without the group `disk`, and before `/var/lib/cairn` existed.

| Question | Options | Chosen |
|---|---|---|
| The file's name | Rename it on each machine; have `setup` write a folder for each; a template unit | `cairn@NAME`. Every machine gets the same folder, and one machine can run several nodes. |
| The first format | `--format` in the unit; a run by hand; `cairn admin add` | `add`, which already existed. A unit that always formats would take an unmounted disk's empty path for a new disk. |
| The builder | `cargo-deb`; `dpkg-deb` | `dpkg-deb`, with `dpkg-shlibdeps`. Both come with Debian's build tools, so nothing is compiled for it. `cargo-deb` was not tried. |
| An upgrade | Restart, as is usual in Debian; or not | No restart: a fleet's upgrade would stop all nodes at once. |
| A purge | Remove `/etc/cairn` and `/var/lib/cairn`; or keep them | Keep them unless empty. A lost registry is rebuilt from `state_dir`. |

**The trial.** On Debian 12, the package was installed with `apt`, with a release build of d2576b7 as its binary. The guide was followed in one network namespace, with the guide's own addresses on loopback, three members of etcd 3.4,
and files for disks. `rsync` ran locally. The machine had no running systemd, so the unit was enabled and passed `systemd-analyze verify`, and its `ExecStart` was run with `setpriv` as its user and group.
That reached a first put. A purge kept both folders and removed the links. **The unit has not run under systemd**, and neither have the scripts' calls of `systemctl`.

**Load balancers.** boto3 made 19 kinds of request through each example in `deploy/`: odd keys, metadata with `_` and `.` in its names, a 30 MiB put, an upload in parts, a copy and a presigned get, with no retries.
It did so again with one node killed. HAProxy 2.6 passed all. nginx 1.22 passed all but the key `../../up`, which it refuses itself with 400; the example says so.
Not tried: TLS, a copy long enough to need its keep-alive spaces, and a client that hangs up.
