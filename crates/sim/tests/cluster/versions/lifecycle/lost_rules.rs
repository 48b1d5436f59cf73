//! A restore costs a bucket its rules.

use super::*;
use crate::buckets::catalogs::Backup;

#[test]
fn an_upload_that_a_lost_rule_kept_stays_until_the_owner_has_spoken() {
    holds_with(with_short_days, async |stage| {
        let backup = Backup::of(&stage).await;
        stage.set_rules([LifecycleRule { upload_days: Some(1000), ..lone_markers() }]).await;
        let mut upload = stage.client(WRITER).create_upload(KEY, 40).await.expect("all is well");
        sleep(DAY * 14).await;
        backup.rebuild(&stage).await?;
        sleep(DAY * 28).await;
        demand(stage.client(WRITER).put_part(&mut upload, 10).await, Ok(()))?;
        stage.set_rules([]).await;
        sleep(DAY * 14).await;
        demand(stage.client(WRITER).put_part(&mut upload, 10).await, Err(Error::NoSuchUpload))
    });
}
