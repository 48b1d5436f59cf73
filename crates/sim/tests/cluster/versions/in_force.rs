//! Settings and rights: what has been read or acknowledged binds every node.

use cairn_cluster::RightsError;
use cairn_map::{AccessKey, Change, Setting};
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, until};

use super::*;

const ID: &str = "leaked";

impl Stage {
    async fn read_mode(&self, through: NodeId) -> Result<Versioning, Error> {
        let (id, machine) = (self.bucket.id, self.machine(through));
        let read = machine.perform(async move |host| host.coordinator().bucket_in_force(id).await);
        read.await.expect("it runs").map(|it| it.settings.versioning)
    }

    async fn make(&self, change: Change) {
        let machine = self.machine(READER);
        let made = machine.perform(async |host| host.restore_guard().reshape(change).await);
        made.await.expect("it runs").expect("most nodes are well");
    }

    async fn make_a_key(&self) -> Played {
        self.make(Change::PutAccessKey(AccessKey { id: ID.into(), ..Default::default() })).await;
        until("the writer has it", || self.writer_has_the_key()).await
    }

    async fn revoke(&self) -> Result<(), RightsError> {
        let machine = self.machine(READER);
        machine.perform(async |host| host.coordinator().revoke(ID).await).await.expect("it runs")
    }

    fn writer_has_the_key(&self) -> bool {
        self.machine(WRITER).host().expect("it runs").node().map().access_key(ID).is_some()
    }
}

#[test]
fn a_mode_is_not_read_while_a_partition_could_still_overwrite_though_its_setter_has_died() {
    holds_with(with_versions, async |stage| {
        stage.outnumber_the_members().await?;
        let cuts = stage.cut_off_the_members();
        assert_eq!(stage.read_mode(D).await, Ok(Versioning::Off));
        drop(stage.client(READER).set_versioning(Versioning::Enabled));
        sleep(ms(200)).await;
        stage.machine(READER).crash(Crash::Power);
        assert_eq!(stage.read_mode(D).await, Err(Error::Unavailable));
        drop(cuts);
        stage.machine(READER).start();
        stage.until_whole().await?;
        assert_eq!(stage.read_mode(D).await, Ok(Versioning::Enabled));
        Ok(())
    });
}

#[test]
fn a_mode_is_read_without_the_registry_and_only_the_first_read_asks_the_disks() {
    holds_once_enabled(async |stage| {
        let _down = stage.isolate(REGISTRY);
        assert_eq!(stage.read_mode(WRITER).await, Ok(Versioning::Enabled));
        let _unasked = stage.hold(WRITER, [A, B, C], "NoteMode");
        assert_eq!(stage.read_mode(WRITER).await, Ok(Versioning::Enabled));
        Ok(())
    });
}

#[test]
fn a_node_that_has_missed_that_a_bucket_was_made_again_does_not_deny_it() {
    holds(async |stage| {
        let create = || stage.client(WRITER).find_or_create_bucket("albums");
        let first = create().await.expect("all is well");
        stage.client(WRITER).in_bucket(first.clone()).remove_bucket().await.expect("it is empty");
        create().await.expect("all is well");
        let machine = stage.machine(READER);
        let answers = machine.perform(async move |host| {
            let settings = host.coordinator().bucket_in_force(first.id).await;
            [settings.map(drop), host.coordinator().require_bucket_lock(&first).await]
        });
        assert_eq!(answers.await, Some([Err(Error::Unavailable); 2]));
        Ok(())
    });
}

#[test]
fn a_revocation_is_not_acknowledged_while_a_partition_could_still_serve_the_key() {
    holds(async |stage| {
        stage.make_a_key().await?;
        stage.outnumber_the_members().await?;
        let _cuts = stage.cut_off_the_members();
        for _ in 0..2 {
            assert_eq!(stage.revoke().await, Err(RightsError::NotInForce));
        }
        Ok(())
    });
}

#[test]
fn an_import_that_has_failed_does_not_land_after_a_revocation_found_no_such_key() {
    holds(async |stage| {
        let delayed = stage.hold_change(WRITER, "ImportAccessKey");
        let import = Change::ImportAccessKey(AccessKey { id: ID.into(), ..Default::default() });
        let machine = stage.machine(WRITER);
        let made = machine.perform(async |host| host.restore_guard().reshape(import).await);
        assert!(made.await.expect("it runs").is_err());
        let no_such_key = RightsError::Unmade(cairn_map::Refusal::NoSuchAccessKey.into());
        assert_eq!(stage.revoke().await, Err(no_such_key));
        delayed.release();
        sleep(ms(1000)).await;
        assert!(stage.map().access_key(ID).is_none(), "the key works after all");
        assert_eq!(stage.map().maintenance().count(), 0);
        Ok(())
    });
}

#[test]
fn a_node_that_a_quorum_has_answered_knows_of_every_revocation() {
    holds(async |stage| {
        stage.make_a_key().await?;
        let unaware = stage.isolate(WRITER);
        assert_eq!(stage.revoke().await, Ok(()));
        let _untold = [A, B, C, READER]
            .map(|from| ["Vow", "SyncCatalog"].map(|what| stage.hold(from, [WRITER], what)));
        let _still = stage.cut(WRITER, [REGISTRY]);
        drop(unaware);
        assert!(stage.writer_has_the_key());
        stage.client(WRITER).get(KEY).await.expect("all three answer");
        assert!(!stage.writer_has_the_key());
        Ok(())
    });
}

#[test]
fn one_that_has_missed_more_deltas_than_its_peers_keep_takes_a_whole_map_of_several_pieces() {
    let counters = holds(async |stage| {
        stage.make_a_key().await?;
        let unaware = stage.isolate(WRITER);
        assert_eq!(stage.revoke().await, Ok(()));
        for size_bytes in (1..200).chain([3 << 19]) {
            let setting = Setting::Cors(vec![0; size_bytes].into());
            stage.make(Change::Configure { bucket: stage.bucket.id, setting }).await;
        }
        let _still = stage.cut(WRITER, [REGISTRY]);
        drop(unaware);
        assert!(stage.writer_has_the_key());
        stage.client(WRITER).put(KEY, 100).await.expect("all three answer");
        assert!(!stage.writer_has_the_key());
        Ok(())
    });
    assert!(counters.get("map-from-a-peer") > 0);
}
