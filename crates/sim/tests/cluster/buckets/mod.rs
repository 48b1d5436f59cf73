//! Buckets and their settings: removing them, and the catalog that outlasts a restore.

pub mod bucket_removal;
pub mod bucket_settings;
pub mod catalogs;
pub mod kept_values;
mod neighbours;
mod removal_races;
pub mod returning_buckets;
pub mod usage;
