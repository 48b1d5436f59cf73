//! Searches the model of the protocol at larger bounds than the tests do.

use std::process::ExitCode;
use std::time::Instant;

use cairn_spec::{Allow, Bounds, Request, suite};
use clap::Parser;

/// Searches every state of a model of Cairn's replication protocol. With no options, it runs the
/// deep suite.
#[derive(Parser)]
struct Options {
    /// Up to four requests, such as put,get
    #[arg(long, value_delimiter = ',')]
    requests: Vec<Request>,
    /// The faults to allow, such as destroy,destroy,any. Each costs some twenty times as much
    #[arg(long, value_delimiter = ',', requires = "requests")]
    faults: Vec<Allow>,
    /// How many anti-entropy rounds may be under way together
    #[arg(long, default_value_t = 1, requires = "requests")]
    rounds_at_once: usize,
    /// How many threads to use [default: all cores]
    #[arg(long)]
    threads: Option<usize>,
}

fn main() -> ExitCode {
    let Options { requests, faults, rounds_at_once, threads } = Options::parse();
    let threads = threads.unwrap_or(std::thread::available_parallelism().map_or(1, usize::from));
    let searches = match requests.len() {
        0 => suite::deep(),
        _ => vec![Bounds { rounds_at_once, ..Bounds::new(&requests, &faults) }],
    };
    for bounds in searches {
        let start = Instant::now();
        let outcome = bounds.search(threads);
        let Bounds { requests, faults, rounds_at_once, .. } = bounds;
        print!("{requests:?} with {faults:?}, rounds {rounds_at_once} at a time: ");
        print!("{} states in {:.1?}, ", outcome.states, start.elapsed());
        if let Some(counterexample) = outcome.counterexample {
            println!("a violation: {counterexample}");
            return ExitCode::FAILURE;
        }
        println!("0 violations");
    }
    ExitCode::SUCCESS
}
