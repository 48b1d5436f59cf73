# Fair shares

**The problem.** In the review of commit 13063706, a flood from one key took another key's median from 8 ms to 650, and nobody got `SlowDown`. The 512 clients of the flood only filled the disks' queues,
and each request was still served within seconds. Admission control saw no reason to refuse any, and would have refused both keys alike.

| Option | Why not |
|---|---|
| Refuse the heaviest key first, once admission control sheds | It never began to. And its limit leaves a wait of half the latency limit before the disks' own time. |
| Mark the flood's calls, and have the disks serve them last | It wastes no disk time, and works across nodes. But it needs a flag in every message and a rank in the elevator, and does nothing for a flood that takes the processors. |
| Cap each key's requests in flight | A slow upload would hold a place for minutes, and a download that has begun holds none. |
| **Pace each key, at one rate that the node finds** | Chosen. The same token bucket holds a key to an operator's limit. Bytes are counted at the socket, so a client that announces 5 GiB and hangs up costs its key nothing. |

The turn is taken after the signature is checked, so a forger cannot use up another key's share. A refusal is held for a second, or a client with no backoff would spin.

## The danger is to throttle the wrong key

Lanternfold's main application is always the heaviest key, and a monitor is always a light one. A slow spell must not cost the first its throughput for the sake of the second. So:

- A key is never held below 1.2 times its usual rate, which is learned only while requests are quick.
- The share begins only when most requests are slow, for a second, with at least eight under way.
- It stops falling at 40% of the node's throughput, or at two requests under way, and is given up for a minute if the overload outlasts ten seconds.

## What failed

- **Plain additive increase** left 6% of the light key's requests slow, in a model of one queue: each probe for more overshoots. Creeping by 0.2% a period near the last such rate gave 1.7%, and by 0.1% under 1%.
- **Letting the usual rate fade during any overload** held the regular key too, while the flood's backlog drained. It now fades only while there is no share.
- **On a machine at three times its cores,** requests were slow whatever the load, and the share fell until the flood had 42 requests a second of its 1,160. The floor had been set while the flood made only puts. The floor of two requests under way came from that.
- **Every byte on a connection was charged to its last key.** A tester of limits found that the discarded body of a refused put added to the debt, so writers that tried again locked their key out. Only a request that has had its turn pays now.

## Figures

Six nodes of `cairn dev` had two disks each on the `hdd` profile. One key made 20 operations a second with `cairn bench`, and another had 512 clients, both with objects of 200 KiB and even popularity.
The light key was measured for 40 s, from about 25 s after the flood began. The builds took turns, at real-time priority on a machine that was busy with other work.

| | The light key's p99 of gets/puts, ms | The flood's operations a second |
|---|---|---|
| 13063706 | 270/2,671, 303/2,818, 266/2,408 | about 2,000 |
| With shares | 40/95, 49/93, 44/86 | 1,170, 1,195, 1,099 |

So the light key keeps its limits, narrowly, and the flood pays with over two fifths of its throughput: deep queues are what let a hard disk sort its seeks. The old build also failed 9 to 21 of the flood's requests in each run, and the new one none.
The two builds differ in much else, such as the elevator. A flood that takes the processors was not measured.

## What is left

- The first seconds of a flood are slow for everybody, until its backlog has drained.
- A node goes by its own clients. A flood through some nodes still slows a key that uses only others.
- An operator's limit is for each node. One for the whole cluster needs the nodes to tell each other their demand.
- A flood of a few very long transfers is paced only at the start of each.
