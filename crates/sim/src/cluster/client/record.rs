//! Entering a client's requests and answers in the records that the oracle checks.
//!
//! The history has each register by itself. In a run with versions, the stacks also have each name.

use cairn_bench::history::{Action, Condition, Outcome};
use cairn_cluster::{Address, Deletion, Error, ObjectInfo, ObjectLock, VersionId, key};
use cairn_model::versions::{self as model, Content, Tags};
use cairn_store::{Key, Version};

use super::Client;
use crate::cluster::Value;
use crate::cluster::oracle::{self, Line, Request, Sight, model_id, model_version};

/// What a put or a delete was acknowledged with.
#[derive(Debug, Clone, Copy)]
pub(super) struct Written {
    version: Version,
    /// A delete has none in a bucket that has never had versions.
    id: Option<VersionId>,
    /// `None` for a delete.
    lock: Option<ObjectLock>,
}

impl From<ObjectInfo> for Written {
    fn from(info: ObjectInfo) -> Self {
        Self { version: info.version, id: Some(info.version_id), lock: Some(info.lock()) }
    }
}

impl From<Deletion> for Written {
    fn from(Deletion { version, marker }: Deletion) -> Self {
        Self { version, id: marker, lock: None }
    }
}

impl Client {
    /// Where the version `id` of `name` is kept.
    pub(super) fn register(&self, name: &str, id: VersionId) -> Key {
        key::register(&self.key(name), id)
    }

    pub(super) fn has_versions(&self) -> bool {
        self.world.layout.has_versions
    }

    /// A new line in the record of `name`, if the run has versions.
    pub(super) fn line(&self, name: &str, start: u64, request: Option<Request>) -> Line {
        let line = Line::new(start);
        line.describe(request);
        if self.has_versions() {
            self.world.stacks.enter(self.key(name), line.clone());
        }
        line
    }

    /// The request of `line` has just been answered.
    pub(super) fn conclude<T>(&self, line: &Line, answer: &Result<T, Error>) {
        match answer {
            _ if !self.has_versions() => {}
            Ok(_) => line.answer(model::Outcome::Done(self.world.history.tick())),
            Err(error) if is_refusal(*error) => line.describe(None),
            Err(_) => line.answer(model::Outcome::Failed(self.world.history.tick())),
        }
    }

    /// Enters what a request that began at `start` has just shown of `name`.
    pub(super) fn note_sight(&self, name: &str, start: u64, sight: Sight) {
        self.conclude(&self.line(name, start, Some(Request::Read(sight))), &Ok(()));
    }

    /// Enters the answer to a read that began at `start`. An error that says nothing is left out.
    pub(super) fn note_read(
        &self,
        Address { name, version_id: asked }: Address,
        start: u64,
        answer: Result<(&ObjectInfo, Option<Tags>), Error>,
    ) {
        let read = |id, info| {
            self.world.history.read(self.node, &self.register(name, id), start, info);
            self.note_lock(&self.register(name, id), Some(start), info.map(ObjectInfo::lock));
        };
        let shows = |version: model::Version<_>, tags| match asked.map(model_id) {
            Some(id) => {
                assert_eq!(version.id, id, "another version was served than was asked for");
                Sight::Exists(version, tags)
            }
            None => Sight::Current(version, tags),
        };
        let sight = match (answer, asked) {
            (Ok((info, tags)), _) => {
                read(info.version_id, Some(info));
                shows(model_version(info), tags)
            }
            (Err(Error::DeleteMarker { version_id, .. }), _) => {
                self.note_lock(&self.register(name, version_id), Some(start), None);
                shows(model::Version { id: model_id(version_id), content: Content::Marker }, None)
            }
            (Err(Error::NoSuchKey), None) | (Err(Error::NoSuchVersion), Some(_)) => {
                read(asked.unwrap_or_default(), None);
                asked.map_or(Sight::Nothing, |id| Sight::Missing(model_id(id)))
            }
            (Err(_), _) => return,
        };
        self.note_sight(name, start, sight);
    }

    /// Runs a put or a delete of `name`, and enters it. If it is dropped, its outcome stays unknown.
    /// `write` is given the test for the action's condition.
    pub(super) async fn record<T: Into<Written>>(
        &self,
        name: &str,
        action: Action,
        write: impl AsyncFnOnce(&cairn_cluster::Condition<'_>) -> Result<T, Error>,
    ) -> Result<(), Error> {
        let (history, null) = (&self.world.history, self.key(name));
        let ticket = history.begin_write(self.node, &null, self.for_one_register(action));
        let content = action.value_put().map_or(Content::Marker, |it| Content::Object(it.0));
        let put = move |over| Request::Put { content, over, id: None };
        let start = if self.has_versions() { history.tick() } else { 0 };
        let line = self.line(name, start, action.condition().is_none().then(|| put(None)));
        let test = |found: Option<&ObjectInfo>| {
            let value = found.map(|it| Value::of(it).id);
            let holds = action.condition().is_none_or(|it| Condition::holds(it, value));
            let sight = found.map_or(Sight::NoObject, |it| Sight::Current(model_version(it), None));
            line.describe(Some(if holds { put(Some(sight)) } else { Request::Read(sight) }));
            holds
        };
        let written = write(&test).await.map(T::into);
        tracing::info!("{name}: {action:x?} gives {written:?}");
        match written {
            Ok(Written { version, id, lock }) => {
                let register = key::register(&null, id.unwrap_or_default());
                history.acknowledge(history.moved(ticket, &register), version);
                oracle::check_acknowledgement(&self.world, &register, version);
                lock.into_iter().for_each(|lock| self.note_new_lock(&register, start, lock));
            }
            Err(error) => history.fail(ticket, is_refusal(error)),
        }
        match (written, line.request()) {
            (Ok(Written { id, .. }), Some(Request::Put { over, .. })) => {
                line.describe(Some(Request::Put { content, over, id: id.map(model_id) }));
                self.conclude(&line, &written);
            }
            (Ok(_), _) => panic!("{action:?} was acknowledged, though its condition did not hold"),
            (Err(Error::ConditionFailed { .. }), Some(Request::Read(_))) => {
                self.conclude(&line, &Ok(()))
            }
            (Err(_), _) => self.conclude(&line, &written),
        }
        written.map(drop)
    }

    /// With versions, a condition is about the name, and not about the register that is written.
    fn for_one_register(&self, action: Action) -> Action {
        match action.value_put() {
            _ if !self.has_versions() => action,
            Some(value) => Action::Put(value, Outcome::Unknown),
            None => Action::Delete(Outcome::Unknown),
        }
    }
}

/// Whether `error` says that a write had no effect.
pub(super) fn is_refusal(error: Error) -> bool {
    use Error::{ConditionFailed, Conflict, InvalidPart, NoSuchUpload, TooLarge, WrongLength};
    matches!(
        error,
        ConditionFailed { .. }
            | Conflict
            | InvalidPart(_)
            | NoSuchUpload
            | TooLarge
            | WrongLength
            | Error::Locked(_)
    )
}
