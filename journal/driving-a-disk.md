# Driving a real disk

## io_uring or threads

Both had to be built, since containers often forbid io_uring. The question was which to prefer.
`cargo run --release -p cairn-disk --example interfaces` measures them on one 256 MiB file, submitting from a thread
that is not the disk's. These are medians of three alternating runs (range in brackets), in the
optimized dev profile, on ext4 on a virtual disk. The machine was busy with builds (load 8 to 10 on 32
cores). CPU is that of the whole process, the submitter included.

| | io_uring, one thread | Up to 32 threads | Fault layer |
|---|---|---|---|
| 4 KiB reads a second, 64 in flight | **87,900** (87,800–90,900) | 63,800 (55,400–66,700) | 59,200 |
| CPU for each | **7.0 µs** | 44 µs | 48 µs |
| 4 KiB reads a second, 1 in flight | 5,400 (4,700–6,600) | 6,100 (4,700–6,200) | 5,400 |
| Requests a second, 16 KiB write then flush | 4,400 (3,100–4,500) | 4,900 (4,500–5,500) | 3,200 |
| Requests a second, 1 MiB writes, a flush for 16 | 2,700 (2,500–3,100) | 2,400 (2,300–2,400) | 820 |

Under load io_uring costs a sixth of the CPU, so it is the default. With one request in flight it
gains nothing, and for flushes it may be a little worse; my guess is that this is because the kernel
hands each flush to a worker thread of its own, one more wake-up than the pool needs.

`fio` got 14,700 reads a second at depth 1 and 129,000 at depth 64 (one run each). It submits and
reaps on one thread. So at depth 1 our two thread wake-ups cost about 115 µs on this virtual machine,
more than the read itself. That is nothing against a hard disk's 7 ms, but it is the next thing to
remove on an SSD: submit from the caller's thread, and reap in the runtime's own event loop. I did not
start there, by reasoning alone: submission can block in the file system, and a request is tied to the
thread that submitted it.

## A hard disk in real time

Sleeping for each request's time adds every late wake-up to the total. Instead the modelled disk keeps
its own timeline, where a request starts when the last was *due* to end, and the real I/O runs during
the sleep. In all three runs above it served 142.4 random 4 KiB reads a second, where the arithmetic
gives 142.4, and 189.4 sequential MiB, against 190.7 (the run's first seek and one at the file's end
account for the difference).

## A power cut from a SIGKILL

The kernel keeps what a killed process wrote, so a plain SIGKILL never tests flushing. Three ways,
chosen between by reasoning:

- Keep unflushed writes in memory only. Then every kill drops all of them, which is the easiest crash.
- Keep an undo log beside the file, and choose the damage at the next start. Then a tool that copies or
  inspects the file in between sees a state that no power cut left.
- **Draw each write's fate when it arrives**, write only what would survive, and complete the file at
  the flush. The file is a legal crash state at every instant, and nothing happens at restart.

The third has a trap. If a flush first completes the file and then waits for the real disk, most kills
come during that wait and find nothing missing. So the layer does a real flush first, with the damage
still in place, then completes the file and flushes again. One weakness remains: it cannot know how
many writes will come before the next flush, and aims "drop exactly one" by recent counts.
