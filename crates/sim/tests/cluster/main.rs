//! The cluster under simulation: staged situations, and seeds.

mod counterexamples;
mod rebuild;
mod rules;
mod scale;
mod seeds;
mod stage;
