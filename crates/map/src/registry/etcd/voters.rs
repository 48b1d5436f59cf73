//! Where etcd's members run, and which of them answer.

use std::net::IpAddr;

use futures::future::{join, join_all};
use tokio::net::lookup_host;
use tokio::time::timeout;
use tonic::transport::Uri;

use super::Etcd;
use super::client::{MEMBER_LIST, MEMBER_TIMEOUT, unary};
use super::messages::{Member, MemberList};
use crate::registry::{Error, Voter};

impl Etcd {
    pub(super) async fn find_voters(&self) -> Result<Vec<Voter>, Error> {
        let MemberList { mut members, .. } = self.client.call(MEMBER_LIST, ()).await?.reply;
        members.retain(|it| !it.is_learner);
        // A member that has no leader refuses this.
        let identify = |channel| async {
            let list = timeout(MEMBER_TIMEOUT, unary::<MemberList>(channel, MEMBER_LIST, ())).await;
            Some(list.ok()?.ok()?.header.member_id)
        };
        let channels = (0..).map_while(|index| self.client.members.channel(index));
        let (answers, places) =
            (join_all(channels.map(identify)), join_all(members.iter().map(addresses)));
        let (answers, places) = join(answers, places).await;
        let voter = |(member, addresses): (Member, _)| Voter {
            has_only_names: hosts(&member).all(|it| is_name(&it)),
            answers: answers.contains(&Some(member.id)),
            name: member.name.clone(),
            addresses,
        };
        Ok(members.into_iter().zip(places).map(voter).collect())
    }
}

fn hosts(member: &Member) -> impl Iterator<Item = String> {
    let urls = member.peer_urls.iter().chain(&member.client_urls);
    urls.filter_map(|url| Some(url.parse::<Uri>().ok()?.host()?.to_owned()))
}

fn is_name(host: &str) -> bool {
    host != "localhost" && host.trim_matches(['[', ']']).parse::<IpAddr>().is_err()
}

async fn addresses(member: &Member) -> Vec<IpAddr> {
    join_all(hosts(member).map(resolve)).await.into_iter().flatten().flatten().collect()
}

async fn resolve(host: String) -> Option<Vec<IpAddr>> {
    let host = format!("{host}:0");
    let found = timeout(MEMBER_TIMEOUT, lookup_host(host)).await.ok()?.ok()?;
    Some(found.map(|it| it.ip().to_canonical()).collect())
}
