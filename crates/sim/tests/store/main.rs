//! One store on a simulated disk.
#![cfg(test)]

mod conformance;
mod damage;
mod edges;
mod fixture;
mod full_disk;
mod merging;
mod opening;
mod reclamation;
mod recovery;
mod requests;
mod room;
mod scale;
mod sizes;
