//! A disk whose notes are tombstones, as disk format 3 had them, loses none when it converts them.

use std::fmt::Debug;

use cairn_cluster::key;
use cairn_cluster::notes::{self, *};
use cairn_map::{Epoch, NodeId};
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{dice, trace};
use cairn_sim::cluster::{Crash, ms, until};
use cairn_store::{Error, Handle, Key, Noted, Version};

use crate::dates::clocks::put_ahead;
use crate::disks::full_disks::{fill, unfill};
use crate::stage::*;

pub fn old_stamp(note: StampNote) -> Version {
    let StampNote { count, landmark, notes_floors_since, notes_acceptances } = note;
    let since = notes_floors_since.map_or(0, |it| it.0);
    Version::from_words([
        landmark.epoch.0,
        count,
        landmark.digest_bits(),
        notes_acceptances.into(),
        since,
    ])
}

pub fn old_vow(Vow { landmark, .. }: Vow) -> Version {
    Version::from_words([landmark.epoch.0, 0, landmark.digest_bits(), 0, 0])
}

fn old_floor_note(FloorNote { sequence, standing }: FloorNote) -> [u64; 5] {
    match standing {
        Standing::Kept => [sequence, 0, 0, 1, sequence],
        Standing::Settled(floor) => [sequence, floor.0, 0, 0, sequence],
        Standing::Left { stamp } => [sequence, 0, stamp, 0, sequence],
        Standing::Presumed(_) | Standing::LeftAndPresumed { .. } => {
            unreachable!("no earlier release had those")
        }
    }
}

/// Puts a tombstone in the place of each note of one kind, and checks that they are read alike.
async fn revert<N>(store: &Handle, old: impl Fn(N) -> Version) -> Result<(), Error>
where
    N: Note<Name: PartialEq + Debug> + Copy + PartialEq + Debug,
{
    let before = notes::read_all::<N>(store).await?;
    assert!(!before.is_empty(), "there is no {}", N::PREFIX.escape_ascii());
    for (name, note) in &before {
        notes::forget::<N>(store, name).await?;
        store.delete(N::key(name), old(*note)).await?;
    }
    assert_eq!(notes::read_all::<N>(store).await?, before);
    Ok(())
}

/// Leaves the notes of `store` as d2576b7 would have.
async fn revert_all(store: &Handle) -> Result<(), Error> {
    let at = |epoch: Epoch| Version::from_words([epoch.0, 0, 0, 0, 0]);
    let date = |it: DeletedDate| [it.sequence, it.date_s, it.object, it.bucket, it.bound_s];
    revert(store, |CatalogPiece| Version::default()).await?;
    revert(store, |it| Version::from_words(date(it))).await?;
    revert(store, |FloorRise(epoch)| at(epoch)).await?;
    revert(store, |it| Version::from_words(old_floor_note(it))).await?;
    revert(store, |Heard(epoch)| at(epoch)).await?;
    revert(store, |KnownNode| Version::default()).await?;
    revert(store, |ScrubOpenings(count)| Version::from_words([0, count, 0, 0, 0])).await?;
    let vow = notes::read::<Vow>(store).await?.expect("it has one");
    notes::forget::<Vow>(store, &()).await?;
    notes::write(store, &(), &Vow { blocks: 0, ..vow }).await?;
    revert(store, old_vow).await?;
    revert(store, old_stamp).await
}

async fn on_disk<T: 'static>(
    stage: &Stage,
    node: NodeId,
    act: impl AsyncFnOnce(Handle) -> Result<T, Error> + 'static,
) -> T {
    let store = stage.machine(node).replicas()[0].store.clone();
    let done = stage.machine(node).perform(async move |_| act(store).await).await;
    done.expect("it runs").expect("its disk is well")
}

/// But for the objects that fill the disk.
async fn local_entries(store: Handle) -> Result<Vec<(Key, Noted)>, Error> {
    let page = store.notes(key::local(b"a"), Some(key::local(b"z")), 4096).await?;
    assert!(page.next.is_none());
    Ok(page.entries)
}

#[test]
fn every_note_is_converted_on_a_full_disk_though_the_power_fails_meanwhile() {
    let counters = holds(async |stage| {
        stage.put_without(C).await?;
        stage.until_whole().await?;
        put_ahead(&stage, 0).await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        stage.raise_the_floor().await?;
        sleep(ms(3000)).await;
        // It raises no stamp from here on.
        let quiet = stage.isolate(A);
        sleep(ms(1000)).await;
        on_disk(&stage, A, async |store| {
            notes::write(&store, &(), &Heard(Epoch(3))).await?;
            notes::write(&store, &(), &ScrubOpenings(2)).await?;
            revert_all(&store).await
        })
        .await;
        let dates = on_disk(&stage, A, async |it| notes::read_all::<DeletedDate>(&it).await).await;
        fill(&stage, A, 0).await;
        let before = on_disk(&stage, A, local_entries).await;
        stage.machine(A).crash(Crash::Power);
        drop(quiet);

        let begun = || trace::counted("notes-converted");
        for _ in 0..3 {
            let earlier = begun();
            stage.machine(A).start();
            let serves = || !stage.machine(A).replicas().is_empty();
            until("it converts", || begun() > earlier || serves()).await?;
            sleep(ms(dice::one_of([0, 1, 2, 5, 10]))).await;
            stage.machine(A).crash(Crash::Power);
        }
        stage.machine(A).start();
        until("it serves", || !stage.machine(A).replicas().is_empty()).await?;

        let after = on_disk(&stage, A, local_entries).await;
        assert!(after.iter().all(|(_, it)| it.value.is_some()), "some are tombstones: {after:?}");
        for (key, old) in before.iter().filter(|(key, _)| *key != ScrubOpenings::key(&())) {
            assert!(after.iter().any(|it| it.0 == key && it.1.version >= old.version), "{key:?}");
        }
        assert_eq!(on_disk(&stage, A, async |it| notes::read_all(&it).await).await, dates);
        assert_eq!(
            on_disk(&stage, A, async |it| notes::read(&it).await).await,
            Some(Heard(Epoch(3)))
        );
        assert_eq!(trace::counted("old-disk"), 0, "it was taken for one that had been rolled back");
        trace::add("conversions begun again", begun() - 1);
        unfill(&stage, A).await;
        stage.put().await
    });
    assert!(counters.get("conversions begun again") > 0);
}

#[test]
fn a_note_that_this_build_cannot_read_keeps_its_disk_closed_and_whole() {
    holds(async |stage| {
        let (disk, image) = (stage.disk(A).id, stage.snapshot(A));
        let later = Version::from_words([u64::MAX, 0, 0, 0, 0]);
        on_disk(&stage, A, async move |it| {
            it.put_note(StampNote::key(&()), later, "".into()).await
        })
        .await;
        stage.restart(A);
        sleep(ms(5000)).await;
        assert!(stage.machine(A).replicas().is_empty() && !stage.disk(A).is_lost());
        assert_eq!(stage.disk(A).id, disk);
        stage.bring_back(A, image);
        Ok(())
    });
}
