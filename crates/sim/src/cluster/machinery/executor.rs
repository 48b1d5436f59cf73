//! Runs tasks on one thread, in an order that the seed decides, on a clock that skips every wait.
//!
//! Its state is thread-local, so that handles to it are plain ids: they can be `Send`, as the
//! cluster's traits demand, and cannot form cycles that would outlive the run.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::Future;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, LocalBoxFuture, select};
use rustc_hash::FxHashMap;

use super::{dice, trace};
use crate::{Counters, Run, Violation};

/// More polls than this with the clock standing still mean that some task spins.
const MAX_POLLS_AN_INSTANT: u64 = 2_000_000;

/// How unfairly tasks that are ready get their turn.
#[derive(Debug, Clone, Copy, Default)]
pub struct Scheduling {
    /// In any order, rather than first come, first served.
    pub shuffled: bool,
    /// The chance that a task of a node loses its core for a while just as it is due.
    pub stall_chance: f64,
    /// For how long at most.
    pub longest_stall: Duration,
}

/// Tasks that pause and die together, and share a clock: one life of one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Process(usize);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct TaskId(u64);

struct Task {
    process: Process,
    /// Absent while it is being polled.
    body: Option<(LocalBoxFuture<'static, ()>, Waker)>,
    /// Whether it is already queued, held or stalled, so that waking it again adds nothing.
    due: bool,
}

enum Life {
    Running,
    Paused { held: Vec<TaskId> },
    Dead,
}

struct ProcessState {
    name: String,
    life: Life,
    /// How far its clock is ahead of true time.
    skew: Duration,
}

/// The true time, and a serial number to tell apart timers for the same one.
type TimerKey = (Duration, u64);

enum Alarm {
    Sleeper(Process, Waker),
    Stalled(TaskId),
}

#[derive(Default)]
struct Executor {
    now: Duration,
    scheduling: Scheduling,
    processes: Vec<ProcessState>,
    tasks: FxHashMap<TaskId, Task>,
    ready: VecDeque<TaskId>,
    timers: BTreeMap<TimerKey, Alarm>,
    last_serial: u64,
    polls_this_instant: u64,
    /// How many more steps the run may take, if that is limited.
    steps_left: Option<u64>,
    current: Option<Process>,
    verdict: Option<Result<(), Violation>>,
}

thread_local! {
    static EXECUTOR: RefCell<Executor> = RefCell::default();
    static STEPS_SPENT: Cell<u64> = const { Cell::new(0) };
}

/// Nothing that runs foreign code, such as dropping a future or a waker, may happen inside.
fn with<T>(action: impl FnOnce(&mut Executor) -> T) -> T {
    EXECUTOR.with_borrow_mut(action)
}

/// What a run that passed leaves behind.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Passed {
    /// The paths that it took.
    pub counters: Counters,
    /// Covers every poll of every task, every message and every answer, with their times.
    pub trace_hash: u64,
}

/// Runs `main` to its end, or until some task calls [`fail`].
pub fn run(
    run: Run,
    main: impl Future<Output = Result<(), Violation>> + 'static,
) -> Result<Passed, Violation> {
    let _teardown = Teardown;
    STEPS_SPENT.set(0);
    dice::seed(run.seed);
    trace::begin(run.trace);
    Process::start("sim".into()).spawn(async {
        let verdict = main.await;
        with(|executor| executor.conclude(verdict));
    });
    loop {
        if let Some(verdict) = with(|executor| executor.verdict.take()) {
            return verdict.map(|()| trace::end());
        }
        step()?;
    }
}

/// Leaves the thread clean for the next run, also after a panic.
struct Teardown;

impl Drop for Teardown {
    fn drop(&mut self) {
        let tasks = with(|executor| {
            executor.processes.iter_mut().for_each(|process| process.life = Life::Dead);
            std::mem::take(&mut executor.tasks)
        });
        drop(tasks);
        drop(EXECUTOR.take());
        super::contents::end_run();
    }
}

fn step() -> Result<(), Violation> {
    let Some(id) = with(Executor::next_ready) else { return ring_next_alarm() };
    let Some((mut future, waker)) = with(|executor| executor.begin_poll(id)) else { return Ok(()) };
    trace::absorb(id.0);
    spend(1);
    let done = future.poll_unpin(&mut Context::from_waker(&waker)).is_ready();
    let mut body = Some((future, waker));
    with(|executor| {
        if done {
            executor.tasks.remove(&id);
        } else if let Some(task) = executor.tasks.get_mut(&id) {
            task.body = body.take();
        }
        executor.polls_this_instant += 1;
        match executor.polls_this_instant {
            MAX_POLLS_AN_INSTANT => Err(Violation("a task spins without ever waiting".into())),
            _ => Ok(()),
        }
    })
}

fn ring_next_alarm() -> Result<(), Violation> {
    let ((at, _), alarm) = with(|executor| executor.timers.pop_first())
        .ok_or_else(|| Violation("every task waits, and nothing will wake one".into()))?;
    trace::absorb(at.as_nanos() as u64);
    with(|executor| {
        if at > executor.now {
            executor.now = at;
            executor.polls_this_instant = 0;
        }
    });
    match alarm {
        Alarm::Sleeper(_, waker) => waker.wake(),
        Alarm::Stalled(id) => with(|executor| executor.ready.push_back(id)),
    }
    Ok(())
}

impl Executor {
    /// The first verdict stands.
    fn conclude(&mut self, verdict: Result<(), Violation>) {
        self.verdict.get_or_insert(verdict);
    }

    fn serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    fn set_alarm(&mut self, at: Duration, alarm: Alarm) -> TimerKey {
        let key = (at, self.serial());
        self.timers.insert(key, alarm);
        key
    }

    fn next_ready(&mut self) -> Option<TaskId> {
        if self.scheduling.shuffled && self.ready.len() > 1 {
            return self.ready.swap_remove_back(dice::within(0..self.ready.len()));
        }
        self.ready.pop_front()
    }

    /// The task's future, unless it has ended or may not run now.
    fn begin_poll(&mut self, id: TaskId) -> Option<(LocalBoxFuture<'static, ()>, Waker)> {
        let task = self.tasks.get_mut(&id)?;
        if let Life::Paused { held } = &mut self.processes[task.process.0].life {
            held.push(id);
            return None;
        }
        if task.process != Process::SIMULATOR && dice::chance(self.scheduling.stall_chance) {
            let until = self.now + dice::up_to(self.scheduling.longest_stall);
            self.set_alarm(until, Alarm::Stalled(id));
            return None;
        }
        self.current = Some(task.process);
        task.due = false;
        task.body.take()
    }
}

impl Wake for TaskId {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        with(|executor| {
            if let Some(task) = executor.tasks.get_mut(self).filter(|task| !task.due) {
                task.due = true;
                executor.ready.push_back(**self);
            }
        });
    }
}

impl Process {
    /// The simulator's own tasks. It never pauses or dies, and its clock is the true one.
    pub const SIMULATOR: Self = Self(0);

    /// A new process with no tasks yet, called `name` in the trace.
    pub fn start(name: String) -> Self {
        with(|executor| {
            let state = ProcessState { name, life: Life::Running, skew: Duration::ZERO };
            executor.processes.push(state);
            Self(executor.processes.len() - 1)
        })
    }

    /// Whether it has not been killed.
    pub fn is_alive(self) -> bool {
        with(|executor| {
            executor.processes.get(self.0).is_some_and(|state| !matches!(state.life, Life::Dead))
        })
    }

    /// Runs `future` as one of its tasks, if it is alive.
    pub fn spawn(self, future: impl Future<Output = ()> + 'static) {
        self.spawn_boxed(future.boxed_local());
    }

    pub(super) fn spawn_boxed(self, future: LocalBoxFuture<'static, ()>) {
        if self.is_alive() {
            with(|executor| {
                let id = TaskId(executor.serial());
                let body = Some((future, Waker::from(Arc::new(id))));
                executor.tasks.insert(id, Task { process: self, body, due: true });
                executor.ready.push_back(id);
            });
        }
    }

    /// Starts `future` as one of its tasks. The answer is `None` if the process dies first.
    pub fn perform<T: 'static, F: Future<Output = T> + 'static>(
        self,
        future: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (sender, receiver) = futures::channel::oneshot::channel();
        self.spawn(future.map(|answer| drop(sender.send(answer))));
        receiver.map(Result::ok)
    }

    /// Drops all its tasks wherever they stand.
    pub fn kill(self) {
        let mut tasks: Vec<_> = with(|executor| {
            executor.processes[self.0].life = Life::Dead;
            executor.tasks.extract_if(|_, task| task.process == self).collect()
        });
        tasks.sort_by_key(|(id, _)| *id);
    }

    /// Holds its tasks, while its clock goes on.
    pub fn pause(self) {
        with(|executor| {
            if let life @ Life::Running = &mut executor.processes[self.0].life {
                *life = Life::Paused { held: Vec::new() };
            }
        });
    }

    /// Whether its tasks are held.
    pub fn is_paused(self) -> bool {
        with(|executor| matches!(executor.processes[self.0].life, Life::Paused { .. }))
    }

    /// Undoes [`pause`](Self::pause).
    pub fn resume(self) {
        with(|executor| {
            let life = &mut executor.processes[self.0].life;
            if let Life::Paused { held } = life {
                executor.ready.extend(held.drain(..));
                *life = Life::Running;
            }
        });
    }

    /// What its steady clock shows.
    pub fn now(self) -> Duration {
        with(|executor| executor.now + executor.skew(self))
    }

    /// Makes its steady clock leap ahead, so that its timeouts come early.
    pub fn leap(self, by: Duration) {
        let alarms: Vec<_> = with(|executor| {
            executor.processes[self.0].skew += by;
            let ours = |_: &_, alarm: &mut _| matches!(alarm, Alarm::Sleeper(p, _) if *p == self);
            executor.timers.extract_if(.., ours).collect()
        });
        for (_, alarm) in alarms {
            if let Alarm::Sleeper(_, waker) = alarm {
                waker.wake();
            }
        }
    }

    /// Waits by its steady clock.
    pub fn sleep(self, duration: Duration) -> Sleep {
        Sleep { process: self, until: self.now().saturating_add(duration), timer: None }
    }
}

impl Executor {
    fn skew(&self, process: Process) -> Duration {
        self.processes.get(process.0).map_or(Duration::ZERO, |state| state.skew)
    }
}

/// A wait for a time on one process's clock.
#[derive(Debug)]
pub struct Sleep {
    process: Process,
    until: Duration,
    timer: Option<TimerKey>,
}

impl Sleep {
    fn cancel_timer(&mut self) {
        if let Some(key) = self.timer.take() {
            drop(with(|executor| executor.timers.remove(&key)));
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.process.now() >= self.until {
            return Poll::Ready(());
        }
        let still_set = |key| {
            with(|executor| match executor.timers.get(&key) {
                Some(Alarm::Sleeper(_, waker)) => waker.will_wake(context.waker()),
                _ => false,
            })
        };
        if !self.timer.is_some_and(still_set) {
            self.cancel_timer();
            let alarm = Alarm::Sleeper(self.process, context.waker().clone());
            let at = with(|executor| self.until - executor.skew(self.process));
            self.timer = Some(with(|executor| executor.set_alarm(at, alarm)));
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.cancel_timer();
    }
}

/// The true time since the run began.
pub fn now() -> Duration {
    Process::SIMULATOR.now()
}

/// Waits by the true time.
pub fn sleep(duration: Duration) -> Sleep {
    Process::SIMULATOR.sleep(duration)
}

/// What `future` gives, or `None` if it takes longer than `limit`.
pub async fn timeout<T>(limit: Duration, future: impl Future<Output = T>) -> Option<T> {
    match select(std::pin::pin!(future), sleep(limit)).await {
        Either::Left((answer, _)) => Some(answer),
        Either::Right(_) => None,
    }
}

/// Runs `future` as a task of the simulator.
pub fn spawn(future: impl Future<Output = ()> + 'static) {
    Process::SIMULATOR.spawn(future);
}

/// Ends the run with a violation, as soon as the calling task yields.
pub fn fail(why: String) {
    let violation = Violation(format!("at {:.6?}: {why}", now()));
    with(|executor| executor.conclude(Err(violation)));
}

/// Makes the run fail once it has taken so many more steps. Each poll of a task is one.
pub fn limit_steps(steps: u64) {
    with(|executor| executor.steps_left = Some(steps));
}

/// How many steps this run has taken, or this thread's last.
pub fn steps_spent() -> u64 {
    STEPS_SPENT.get()
}

/// Counts work that costs about as much as so many polls.
pub(super) fn spend(steps: u64) {
    STEPS_SPENT.set(STEPS_SPENT.get() + steps);
    let is_spent = with(|executor| {
        executor.steps_left = executor.steps_left.map(|left| left.saturating_sub(steps));
        executor.steps_left == Some(0)
    });
    if is_spent {
        fail("the run takes far too many steps".into());
    }
}

/// Applies from now on.
pub fn set_scheduling(scheduling: Scheduling) {
    with(|executor| executor.scheduling = scheduling);
}

/// How long it is until the last of the stalls that have begun is over.
pub fn stall_left() -> Duration {
    with(|executor| {
        let last = executor.timers.iter().rfind(|(_, alarm)| matches!(alarm, Alarm::Stalled(_)));
        last.map_or(Duration::ZERO, |((until, _), _)| until.saturating_sub(executor.now))
    })
}

/// The name of the process whose task is running.
pub(super) fn current_name() -> String {
    with(|executor| executor.current.map(|process| executor.processes[process.0].name.clone()))
        .unwrap_or_default()
}
