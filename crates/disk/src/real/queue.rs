//! Which waiting request goes to the kernel next.

use std::collections::VecDeque;

use crate::{Io, Priority, Sink};

/// Background requests have this many places of their own, and no more. So they always move, and
/// a client's request never finds more than these ahead of it in the device.
const BACKGROUND_DEPTH: usize = 4;

#[derive(Default)]
pub(super) struct Queue {
    foreground: VecDeque<(Io, Sink)>,
    background: VecDeque<(Io, Sink)>,
    background_in_flight: usize,
}

impl Queue {
    pub fn push(&mut self, io: Io, sink: &Sink) {
        match io.priority {
            Priority::Foreground | Priority::Bulk => self.foreground.push_back((io, sink.clone())),
            Priority::Background => self.background.push_back((io, sink.clone())),
        }
    }

    /// The next request to start. Report its end to [`Self::finished`].
    pub fn pop(&mut self) -> Option<(Io, Sink)> {
        if self.background_in_flight < BACKGROUND_DEPTH && !self.background.is_empty() {
            self.background_in_flight += 1;
            return self.background.pop_front();
        }
        self.foreground.pop_front()
    }

    pub fn finished(&mut self, priority: Priority) {
        self.background_in_flight -= usize::from(priority == Priority::Background);
    }

    /// How many requests could start now.
    pub fn ready(&self) -> usize {
        let places = BACKGROUND_DEPTH - self.background_in_flight;
        self.foreground.len() + self.background.len().min(places)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Activity, Command, IoId};

    #[test]
    fn background_work_neither_floods_the_device_nor_starves() {
        let (mut queue, sink): (_, Sink) = (Queue::default(), Arc::new(|_| {}));
        for priority in [[Priority::Background; 10], [Priority::Foreground; 10]].concat() {
            let activity = Activity::Commit;
            queue.push(Io { id: IoId(0), command: Command::Flush, priority, activity }, &sink);
        }
        let start = |queue: &mut Queue| queue.pop().map(|(io, _)| io.priority);
        for _ in 0..BACKGROUND_DEPTH {
            assert_eq!(start(&mut queue), Some(Priority::Background));
        }
        assert_eq!(start(&mut queue), Some(Priority::Foreground));
        assert_eq!(queue.ready(), 9);
        queue.finished(Priority::Background);
        assert_eq!(start(&mut queue), Some(Priority::Background));
    }
}
