//! What is still served while nodes are down, hung or cut off.

pub mod availability;
pub mod broken_nodes;
mod controllers;
pub mod empty_nodes;
pub mod hung_peers;
pub mod no_majority;
pub mod power_cuts;
pub mod readiness;
mod registry_load;
pub mod severed;
mod waiting_clients;
mod waiting_copies;
pub mod waiting_requests;
