//! Writers that cannot succeed do not keep a key's turn from those that can.

use std::pin::pin;
use std::time::Duration;

use cairn_map::Versioning;
use futures::future::{join_all, select};
use tokio::time::sleep;

use super::stage::{Stage, body};
use super::world::Fate;

const SECOND: Duration = Duration::from_secs(1);

/// A failed put is on a member that is away, and four clients keep trying conditional puts of its key.
async fn end_uploads_beside_failing_conditions(has_versions: bool) {
    let stage = &Stage::new().await;
    if has_versions {
        stage.set_versioning(Versioning::Enabled).await;
    }
    stage.put("k", &body(1, 10)).await.unwrap();
    let (aborted, completed) = (stage.begin("k").await, stage.begin("k").await);
    stage.put_part(completed, 1, body(2, 10)).await.unwrap();
    stage.obstruct(&[1, 2].map(|node| (node, "Commit", Fate::Refused)));
    stage.put("k", &body(3, 10)).await.unwrap_err();
    stage.down(&[3]);
    let keep_trying = async |n: u32| {
        sleep(SECOND * n / 3).await;
        loop {
            let put = stage.client.put(&stage.bucket, "k", 0);
            put.commit_if([0; 16], "metadata".into(), &|it| it.is_some()).await.ok();
            sleep(SECOND / 10).await;
        }
    };
    let end_uploads = async {
        sleep(2 * SECOND).await;
        let abort = stage.client.abort_upload(&stage.bucket, "k", aborted).await;
        let error = abort.err().or(stage.complete(completed, &[1]).await.err());
        assert!(error.is_none(), "ending an upload gave {error:?}");
    };
    select(join_all((0..4).map(keep_trying)), pin!(end_uploads)).await;
}

#[tokio::test(start_paused = true)]
async fn without_versions_failing_conditional_puts_hold_up_no_abort_or_completion() {
    end_uploads_beside_failing_conditions(false).await;
}

#[tokio::test(start_paused = true)]
async fn with_versions_failing_conditional_puts_hold_up_no_abort_or_completion() {
    end_uploads_beside_failing_conditions(true).await;
}
