//! The value before a lost object is kept for as long as it may be wanted, and no longer.

use cairn_cluster::Error;
use cairn_cluster::key::{self, Kind};
use cairn_map::NodeId;
use cairn_sim::cluster::machinery::Message;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Layout, ms, until};
use cairn_store::{Key, Stat};

use crate::handing_over::*;
use crate::regressions::lose_a_put_that_may_have_been_acknowledged;
use crate::stage::*;

fn salvage_key(stage: &Stage) -> Key {
    key::as_kind(&stage.store_key(KEY), Kind::Salvage)
}

fn salvage_at(stage: &Stage, node: NodeId) -> Option<Stat> {
    let autopsy = stage.machine(node).drives()[0].contents().autopsy();
    autopsy.stat(&salvage_key(stage)).filter(|it| it.object.is_some())
}

async fn salvaged_size(stage: &Stage) -> Result<Option<u64>, Error> {
    stage.client(READER).get_salvaged(KEY).await.map(|it| it.map(|it| it.size_bytes))
}

/// The first value is salvaged, and a second is put. A sweep deletes the first, promptly or not. The
/// second is then salvaged in its turn, under the same key.
#[test]
fn a_sweep_deletes_only_the_salvaged_value_that_it_has_reviewed() {
    let keeps_tombstones = |layout: &mut Layout| {
        (layout.config.cache_bytes, layout.upkeep.seal_every) = (0, ms(8000));
    };
    for stalls in [true, false] {
        holds_with(keeps_tombstones, async move |stage| {
            lose_a_put_that_may_have_been_acknowledged(&stage).await?;
            stage.machine(WRITER).start();
            let salvage = format!("{:?}", salvage_key(&stage));
            let is_delete = move |it: &Message| {
                let text = (it.text)();
                ["Reserve", "Commit"].iter().any(|it| text.starts_with(it))
                    && text.contains(&salvage)
            };
            let delete = stalls.then(|| stage.network.hold(is_delete));
            let away = leave_with_a_put(&stage, 1000).await?;
            match &delete {
                Some(delete) => stage.until_caught(delete, 1).await?,
                None => until("it is swept", || salvage_at(&stage, C).is_none()).await?,
            }
            stage.client(WRITER).put(KEY, 200).await.expect("all are there");
            rot_byte(&stage, &[B, C, D], 100).await;
            drop(away);
            until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
            delete.into_iter().for_each(|it| it.release());
            sleep(stage.layout.config.sweep_every * 2).await;
            assert_eq!(salvaged_size(&stage).await, Ok(Some(1000)));
            stage.put().await?;
            let is_swept = || [B, C, D].iter().all(|&it| salvage_at(&stage, it).is_none());
            until("the second is swept", is_swept).await
        });
    }
}
