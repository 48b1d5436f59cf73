//! Gets, puts, conditional writes and listings, when their steps race or are cut short.

pub mod abandoned_puts;
pub mod answered_writes;
pub mod batches;
pub mod conditions;
pub mod counterexamples;
pub mod failed_completions;
pub mod failed_puts;
pub mod horizon;
pub mod joiners;
pub mod late_news;
pub mod listings;
pub mod rolling_restarts;
mod stranded_bodies;
pub mod tagged_objects;
mod unfinished_puts;
