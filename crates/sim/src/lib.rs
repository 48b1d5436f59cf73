//! Deterministic simulation of one store and of a whole cluster.
