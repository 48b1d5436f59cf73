//! Clients that lock versions, and race to get past each other's locks.

use cairn_cluster::{Address, Bypass, Error, LockChange, ObjectLock, Retention};
use cairn_map::RetentionMode;

use super::{any_id, any_size, upload_in_parts, write_on_a_condition};
use crate::cluster::machinery::{SimRuntime, dice, executor, trace};
use crate::cluster::{Client, World, ms};

pub(super) async fn request(world: &World, client: &Client, name: &str) -> Result<(), Error> {
    match client.require_bucket_lock().await {
        Ok(()) if dice::chance(0.95) => {}
        Ok(()) | Err(Error::NoBucketLock) => {
            return client.lock_bucket(dice::one_of([None, None, Some(1), Some(2)])).await;
        }
        Err(error) => return Err(error),
    }
    match dice::within(0..10) {
        0..3 => write_with_a_lock(world, client, name).await,
        3 => client.change_lock(name, None, any_change()).await.map(drop),
        4 => client.change_lock(name, Some(any_id(client, name)), any_change()).await.map(drop),
        _ => race(world, client, name).await,
    }
}

async fn write_with_a_lock(world: &World, client: &Client, name: &str) -> Result<(), Error> {
    let legal_hold = dice::one_of([None, None, Some(true)]);
    let client = client.clone().locking(ObjectLock { retention: any_retention(), legal_hold });
    match dice::within(0..8) {
        0 => upload_in_parts(world, &client, name).await,
        1 => write_on_a_condition(&client, name).await,
        2 => client.copy_current(name).await,
        _ => client.put(name, any_size()).await.map(drop),
    }
}

/// Deletes a version through one node while it is locked through another, and then reads it.
async fn race(world: &World, client: &Client, name: &str) -> Result<(), Error> {
    let (id, spread) = (any_id(client, name), dice::one_of([ms(2), ms(20), ms(200)]));
    let rival = client.clone().through(world.any_machine().id).bypassing(any_bypass());
    let lock = async {
        executor::sleep(dice::up_to(spread)).await;
        client.change_lock(name, Some(id), any_change()).await
    };
    let delete = async {
        executor::sleep(dice::up_to(spread)).await;
        rival.delete_version(name, id).await
    };
    match futures::join!(lock, delete) {
        (Ok(_), Err(Error::Locked(_))) => trace::count("races that the lock won"),
        (Err(Error::NoSuchVersion), Ok(())) => trace::count("races that the delete won"),
        _ => {}
    }
    client.get(Address { name, version_id: Some(id) }).await.map(drop)
}

fn any_change() -> LockChange {
    match dice::chance(0.5) {
        true => LockChange::LegalHold(dice::chance(0.6)),
        false => LockChange::Retention(any_retention(), any_bypass()),
    }
}

/// Some end during the run, and the finale can wait for the rest.
fn any_retention() -> Option<Retention> {
    let mode = dice::one_of([RetentionMode::Governance, RetentionMode::Compliance]);
    let until_ms = SimRuntime::right_ms() + dice::one_of([300, 3000, 30_000]);
    dice::chance(0.7).then_some(Retention { mode, until_ms })
}

fn any_bypass() -> Bypass {
    Bypass { governance: dice::chance(0.3), legal_hold: dice::chance(0.1) }
}
