//! The reference models that Cairn is checked against. They share no code with it.
//!
//! [`store`] says what one disk may answer, and what a crash may leave on it. [`register`] says
//! what a whole cluster may answer, and [`versions`] the same for a bucket that keeps versions.
//! [`lock`] says what may become of a version that is locked.

pub mod lock;
pub mod register;
pub mod store;
pub mod versions;
