//! How long to wait, whom to ask first, and what to refuse or slow down.

mod admission;
mod background;
mod backoff;
mod budget;
mod copy_throttle;
mod cpu_throttle;
mod disk_queue;
mod health;

pub(crate) use self::admission::AdmissionControl;
pub(crate) use self::backoff::Backoff;
pub(crate) use self::budget::{Budget, Share};
pub(crate) use self::copy_throttle::{CopyThrottle, Direction};
pub use self::cpu_throttle::CpuThrottle;
pub(crate) use self::disk_queue::DiskQueue;
pub(crate) use self::health::{Cost, DiskHealth, Tracker};
