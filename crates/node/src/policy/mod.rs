//! How long to wait, whom to ask first, and what to refuse or slow down.
//!
//! Nothing here knows the protocol, and nothing here can change an answer: a wrong decision costs
//! only time. Each type takes the time as an argument. The numbers are all in [`tuning`], and
//! `docs/overload.md` describes the whole.

pub mod admission;
pub mod backoff;
mod budget;
mod circuit_breaker;
pub mod copy_throttle;
pub mod cpu_throttle;
mod disk_queue;
pub mod health;
pub mod hedge;
pub mod latency;
pub mod monitor;
mod rate_limiter;
pub mod selection;
pub mod stall;
pub mod straggler;
pub mod tuning;

pub use self::admission::AdmissionControl;
pub use self::admission::{DiskLoad, Promise, Queued, Slot, Work};
pub use self::backoff::Backoff;
pub use self::budget::{Budget, Share};
pub use self::circuit_breaker::CircuitBreaker;
pub use self::copy_throttle::{CopyThrottle, Direction, Intake};
pub use self::cpu_throttle::CpuThrottle;
pub use self::disk_queue::DiskQueue;
pub use self::health::{Cost, DiskHealth};
pub use self::latency::LatencyEstimator;
pub use self::monitor::{Monitor, Signal};
pub use self::rate_limiter::RateLimiter;
pub use self::stall::StallClock;
pub use self::straggler::{StragglerDeadlines, StreamAllowance};
