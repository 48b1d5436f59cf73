//! How long to wait, whom to ask first, and what to refuse or slow down.
//!
//! Nothing here knows the protocol, and nothing here can change an answer: a wrong decision costs
//! only time. Each type takes the time as an argument. The numbers are all in [`tuning`], and
//! `docs/overload.md` describes the whole.

mod admission;
mod backoff;
mod budget;
mod circuit_breaker;
mod copy_throttle;
mod cpu_throttle;
mod disk_queue;
mod health;
pub(crate) mod hedge;
mod latency;
mod monitor;
mod rate_limiter;
pub(crate) mod selection;
mod stall;
mod straggler;
pub(crate) mod tuning;

pub(crate) use self::admission::AdmissionControl;
pub(crate) use self::admission::{DiskLoad, Promise, Queued, Slot, Work};
pub(crate) use self::backoff::Backoff;
pub use self::budget::{Budget, Share};
pub(crate) use self::circuit_breaker::CircuitBreaker;
pub(crate) use self::copy_throttle::{CopyThrottle, Direction, Intake};
pub(crate) use self::cpu_throttle::CpuThrottle;
pub(crate) use self::disk_queue::DiskQueue;
pub(crate) use self::health::{Cost, DiskHealth};
pub(crate) use self::latency::LatencyEstimator;
pub(crate) use self::monitor::{Monitor, Signal};
pub(crate) use self::rate_limiter::RateLimiter;
pub(crate) use self::stall::StallClock;
pub(crate) use self::straggler::{StragglerDeadlines, StreamAllowance};
