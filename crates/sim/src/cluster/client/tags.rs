//! Tags that are set after the put. They belong to one object, and never pass to the next.

use bytes::Bytes;
use cairn_cluster::{ByteRange, Error};

use super::Client;
use crate::cluster::Value;
use crate::cluster::machinery::{executor, trace};

impl Client {
    /// Gives whatever object `name` has tags that no other has.
    pub fn set_tags(&self, name: &str) -> impl Future<Output = Result<(), Error>> + use<> {
        let name = name.to_owned();
        self.ask(async move |client, node| {
            let tags = Bytes::from(format!("tags of {name} at {}", client.world.history.tick()));
            client.world.tags.borrow_mut().insert(tags.clone(), None);
            node.set_tags(&client.bucket, &name, tags).await?;
            trace::count("acknowledged tags");
            Ok(())
        })
    }

    /// Reads an object's tags, which counts as a read of the object too.
    pub fn get_tags(&self, name: &str) -> impl Future<Output = Result<(), Error>> + use<> {
        let name = name.to_owned();
        self.ask(async move |client, node| {
            let (history, key) = (&client.world.history, client.key(&name));
            let start = history.begin_read(&name);
            let read = node.get_with_tags(&client.bucket, &name, ByteRange::Nothing.into()).await;
            if matches!(read, Err(Error::NoSuchKey)) {
                history.read(client.node, &key, start, None);
            }
            let (object, tags) = read?;
            history.read(client.node, &key, start, Some(&object.info));
            let Some(tags) = tags else { return Ok(()) };
            let value = Value::of(&object.info);
            let mut owners = client.world.tags.borrow_mut();
            if owners.get_mut(&tags).is_none_or(|owner| *owner.get_or_insert(value) != value) {
                executor::fail(format!("{value:?} was read with {tags:?}, which are not its own"));
            }
            trace::count("tags read");
            Ok(())
        })
    }
}
