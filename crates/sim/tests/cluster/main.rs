//! The cluster under simulation: staged situations, and seeds.

mod answered_writes;
mod availability;
mod bucket_removal;
mod catching_up;
mod clocks;
mod commands;
mod conditions;
mod counterexamples;
mod excuses;
mod failed_puts;
mod full_disks;
mod growth;
mod healing;
mod last_copies;
mod late_news;
mod old_copies;
mod readiness;
mod rebuild;
mod regressions;
mod restored;
mod roll_backs;
mod rules;
mod scale;
mod seeds;
mod severed;
mod stage;
