# Thirty machines, through a rack's loss and a rolling restart

## The question

On one machine, [150 nodes lose a rack with no failed request](150-nodes-with-lanes.md), but at a hundredth of the peak rate, which is all that 32 cores can serve.
At the peak a node takes about a core, so 30 nodes and their clients do not fit on one machine. Nor does one machine have a network whose packets go unanswered.

**Do 30 servers in ten racks keep the latency limits at 1,707 operations a second each, through a rack's loss, its rebuild and a rolling restart, with a linearizable record?**

The last try, in commit 7bd63bcb, answered nothing: the hosts were overcommitted, the limits were missed before any fault, and the clients' machines were not watched. So this goes in steps, each only if the one before holds:

1. Ten servers, one in each rack, with no fault: at what rate do the limits hold? Each machine, the clients' too, records its stolen time, how late a short sleep ends, and how long a flush takes. The same ten then rehearse the faults.
2. Thirty servers, for the question itself. A rack is then three machines, and few calls share a packet.
3. One short run of 256,000 a second on 150.

Ten servers of four cores held the limits at that rate only while no host withheld more than about one of those cores. A server needs 2.4, the tunnels included. So the thirty get eight cores each, and ten of them are tried first.

That guess was wrong: one server of eight cores got 1.3 of them, for minutes on end. So the thirty have four cores again, and are the quietest of a third more machines, by the time that is stolen from a program that is not Cairn. The others are given back at once.

Those thirty missed the limits with no fault, at every rate. Two runs at the full rate were lost to faults of the script, and the rolling restart outlasted its load. So one more fleet of that size answers what is left: **at the full rate, does any request fail through the faults, and is the record linearizable?**
It has twelve clients for eight, and the day's cuts in processor time. It also tries disks in memory, which spare the hosts. 150 machines are not borrowed unless it holds the limits.
