//! A verifying load generator and a checker of client histories, for any S3 endpoint.

pub mod history;
