//! One store on a simulated disk.
#![cfg(test)]

mod conformance;
mod damage;
mod edges;
mod fixture;
mod flaky;
mod full_disk;
mod last_commit;
mod merging;
mod opening;
mod reclamation;
mod recovery;
mod requests;
mod rollback;
mod room;
mod scale;
mod sizes;
