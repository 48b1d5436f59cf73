//! The cluster under simulation: staged situations, and seeds.

mod availability;
mod catching_up;
mod commands;
mod counterexamples;
mod failed_puts;
mod growth;
mod healing;
mod late_news;
mod rebuild;
mod regressions;
mod restored;
mod rules;
mod scale;
mod seeds;
mod severed;
mod stage;
