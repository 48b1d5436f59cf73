//! What a long-running command does about signals.

#![expect(unsafe_code, reason = "there is no safe way to handle a signal that ends the process")]

use std::ffi::{c_int, c_void};
use std::ptr;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Each signal that is left to end the process, with the line that says so.
macro_rules! with_lines {
    ($($name:ident),*) => {
        [$((libc::$name, concat!("cairn: ended by ", stringify!($name), "\n"))),*]
    };
}
const FATAL: [(c_int, &str); 15] = with_lines![
    SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGUSR1, SIGSEGV, SIGUSR2, SIGXCPU, SIGXFSZ,
    SIGVTALRM, SIGIO, SIGPWR, SIGSYS
];
/// How long a process that is ending may take over its last words.
const LAST_WORDS_S: u32 = 3;

/// What SIGHUP means to a command.
#[derive(PartialEq)]
pub enum Hangup {
    /// As for a server, which tools that rotate logs or reload settings send it to.
    IsIgnored,
    /// As for a command whose terminal was closed, unless it runs under `nohup`.
    Stops,
}

/// Done at the first signal from now on that asks for a clean stop. Later ones do nothing.
pub fn stop(hangup: Hangup) -> Result<impl Future<Output = ()>> {
    let hangup_stops = hangup == Hangup::Stops && !is_ignored(libc::SIGHUP);
    let mut hangups = signal(SignalKind::hangup())?;
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    Ok(async move {
        loop {
            tokio::select! {
                _ = interrupts.recv() => return,
                _ = terminations.recv() => return,
                _ = hangups.recv() => match hangup_stops {
                    true => return,
                    false => tracing::info!("SIGHUP is ignored; new secrets and limits need no signal, and other settings a restart"),
                },
            }
        }
    })
}

/// Has each signal that ends the process say so on standard error first. SIGKILL cannot.
pub fn log_fatal_ones() {
    for (signal, _) in FATAL.into_iter().filter(|(signal, _)| !is_ignored(*signal)) {
        // SAFETY: all zeroes is a valid `sigaction`, and the handler makes only calls that are
        // allowed in one.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = say_and_end as extern "C" fn(c_int) as usize;
            // A stack that has overflowed has no room for the handler.
            action.sa_flags = libc::SA_RESETHAND | libc::SA_ONSTACK;
            libc::sigaction(signal, &action, ptr::null_mut());
        }
    }
}

/// Has the kernel end the process within seconds, even if it blocks before it can end itself.
pub fn end_soon() {
    // SAFETY: it takes no pointer, and may be called in a handler.
    unsafe { libc::alarm(LAST_WORDS_S) };
}

extern "C" fn say_and_end(signal: c_int) {
    end_soon();
    let line = FATAL.iter().find(|(fatal, _)| *fatal == signal).map_or("", |(_, line)| line);
    // SAFETY: `line` is static, and both calls are allowed in a handler. The handler has been
    // reset, so the signal ends the process as soon as this returns.
    unsafe {
        libc::write(libc::STDERR_FILENO, line.as_ptr().cast::<c_void>(), line.len());
        libc::raise(signal);
    }
}

fn is_ignored(signal: c_int) -> bool {
    // SAFETY: all zeroes is a valid `sigaction`, and this call only fills it in.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}
