//! Host names in `[listen]`. They are looked up as a node starts, and the map gets the address.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result, bail, ensure};
use toml::{Table, Value};

use super::Listen;

/// What Debian's `/etc/hosts` has for the machine's own name.
const OWN_NAME: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 1);

/// Puts an address in the place of each name: the `known` one, if the node is running already.
pub(super) fn resolve(document: &mut Table, known: Option<&Listen>) -> Result<()> {
    let Some(Value::Table(listen)) = document.get_mut("listen") else { return Ok(()) };
    let known = known.map(|it| [it.s3, it.admin, it.nodes, it.advertised()]);
    for (at, setting) in ["s3", "admin", "nodes", "advertise"].into_iter().enumerate() {
        let Some(Value::String(text)) = listen.get_mut(setting) else { continue };
        if text.parse::<SocketAddr>().is_err() {
            let address = host_and_port(text).and_then(|name| match known {
                Some(known) => Ok(SocketAddr::new(known[at].ip(), name.1)),
                None => look_up(name),
            });
            *text = address.with_context(|| format!("`listen.{setting}`"))?.to_string();
        }
    }
    Ok(())
}

/// The system's resolver would also take a mistyped address, such as `10.0.1`, for another one.
fn host_and_port(text: &str) -> Result<(&str, u16)> {
    ensure!(
        !text.contains('$'),
        "`$` is not expanded; set it in the environment, as in CAIRN__LISTEN__ADVERTISE=$HOSTNAME:9002"
    );
    let is_name = |host: &str| {
        let last = host.trim_end_matches('.').rsplit('.').next().unwrap_or_default();
        host.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it))
            && last.contains(|it: char| it.is_ascii_alphabetic())
            && !last.starts_with("0x")
    };
    let parts = text.rsplit_once(':').filter(|(host, _)| is_name(host));
    parts.and_then(|(host, port)| Some((host, port.parse().ok()?))).with_context(|| {
        format!(
            "{text:?} is no address; write it like 10.0.1.11:9000, [fd00::1]:9000 or alder.lan:9000"
        )
    })
}

fn look_up((host, port): (&str, u16)) -> Result<SocketAddr> {
    let found = (host, port).to_socket_addrs().with_context(|| format!("cannot look up {host}"))?;
    choose(host, found.collect())
}

/// The same at every start, and never another machine's by chance.
fn choose(host: &str, mut found: BTreeSet<SocketAddr>) -> Result<SocketAddr> {
    if found.iter().any(SocketAddr::is_ipv4) {
        found.retain(SocketAddr::is_ipv4);
    }
    let found = Vec::from_iter(found);
    let [address] = found[..] else {
        bail!("{host} has the addresses {found:?}; give a name that has one, or the address")
    };
    ensure!(
        address.ip() != OWN_NAME,
        "{host} is {OWN_NAME} here, which no other machine can reach; correct /etc/hosts, or give the address"
    );
    Ok(address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mistyped_address_is_no_name() {
        for text in ["10.0.1:9000", "0x7f000001:1", "7:1", "alder", "fd00::a:1", ":1", "a:70000"] {
            host_and_port(text).unwrap_err();
        }
        assert_eq!(host_and_port("cairn-0.cairn.svc.:9002").unwrap(), ("cairn-0.cairn.svc.", 9002));
    }

    #[test]
    fn a_name_must_stand_for_one_address_that_others_can_reach() {
        let choose = |all: &[&str]| choose("a", all.iter().map(|it| it.parse().unwrap()).collect());
        assert_eq!(choose(&["[fd00::1]:1", "10.0.0.1:1"]).unwrap().to_string(), "10.0.0.1:1");
        assert_eq!(choose(&["[fd00::1]:1"]).unwrap().to_string(), "[fd00::1]:1");
        choose(&["10.0.0.1:1", "10.0.0.2:1"]).unwrap_err();
        choose(&["127.0.1.1:1"]).unwrap_err();
    }
}
