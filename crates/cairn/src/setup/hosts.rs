//! The list of machines: a line `HOST[:PORT] [ZONE [NAME]]` for each node.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result, bail, ensure};
use cairn_map::{Change, Level, REPLICAS};

use crate::config::Config;
use crate::operator::tables::table;

const FORM: &str = "HOST[:PORT] [ZONE [NAME]]";

/// One line of the list.
#[derive(Debug, PartialEq, Eq)]
pub struct Machine {
    /// Its name in DNS, if it was given by one.
    pub host: Option<String>,
    pub ip: IpAddr,
    pub port: u16,
    pub zone: String,
    pub name: String,
}

/// Reads the list, and resolves its names.
pub fn parse(text: &str, default_port: u16) -> Result<Vec<Machine>> {
    let mut machines = Vec::new();
    let (mut names, mut ports) = (BTreeSet::new(), BTreeSet::new());
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
    for (number, line) in (1..).zip(text.split(['\n', '\r'])) {
        let words: Vec<_> =
            line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
        let (host, zone, name) = match words[..] {
            [] => continue,
            [host] => (host, "", None),
            [host, word] if has_empty_cell(line, host) => bail!(
                "line {number}: two tabs come before {word}, so it could be a zone, or a name after \
                 an empty cell; leave one tab before a zone, and give a zone before a name"
            ),
            [host, zone] => (host, zone, None),
            [host, zone, name] => (host, zone, Some(name)),
            _ => bail!("line {number} is not {FORM}"),
        };
        let address = resolve(host, default_port).with_context(|| format!("line {number}"))?;
        let (ip, port) = (address.ip().to_canonical(), address.port());
        let is_a_name = |it: &&str| it.contains('.') && it.parse::<IpAddr>().is_err();
        let host = host.split(':').next().filter(is_a_name).map(String::from);
        let name = name.map_or_else(|| format!("n{}", machines.len() + 1), str::to_owned);
        ensure!(names.insert(name.clone()), "line {number}: another node is called {name}");
        let last =
            port.checked_add(2).with_context(|| format!("line {number}: the port is too high"))?;
        ensure!(
            (port..=last).all(|port| ports.insert((ip, port))),
            "line {number}: another node uses one of the ports {port} to {last}"
        );
        machines.push(Machine { host, ip, port, zone: zone.into(), name });
    }
    ensure!(machines.len() >= REPLICAS, "a cluster needs at least {REPLICAS} nodes");
    // Many systems resolve their own name to a loopback address.
    let (local, remote): (Vec<_>, Vec<_>) =
        machines.iter().partition(|machine| machine.ip.is_loopback());
    if let ([Machine { name, ip, .. }, ..], [_, ..]) = (&local[..], &remote[..]) {
        bail!("other machines cannot reach {name} at {ip}; give its address instead of its name");
    }
    Ok(machines)
}

/// Has the cluster serve S3 at those of the `machines` that were given by a name.
pub fn listings(machines: &[Machine], domain: Option<&str>, level: Level) -> Vec<Change> {
    let names =
        machines.iter().filter_map(|it| cairn_s3::host_to_list(it.host.as_ref()?, domain).ok());
    names.filter(|_| level >= Level::FOURTH).map(|it| Change::list_host(&it, true)).collect()
}

/// Whether `line` could be from a spreadsheet, with nothing in the cell after `host`.
fn has_empty_cell(line: &str, host: &str) -> bool {
    let after = line.split_once(host).map_or("", |(_, after)| after);
    after.chars().take_while(|it| it.is_whitespace()).filter(|&it| it == '\t').count() > 1
}

/// Only names go to the system's resolver, which would take the end of an IPv6 address for a port,
/// read `10.0.0.011` as octal, and `10.1` as `10.0.0.1`.
fn resolve(host: &str, default_port: u16) -> Result<SocketAddr> {
    let bare = host.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(host);
    if let Ok(ip) = bare.parse() {
        return Ok(SocketAddr::new(ip, default_port));
    }
    // A scope names an interface of one machine.
    if let Some(address) = host.parse().ok().filter(|_| !host.contains('%')) {
        return Ok(address);
    }
    let (name, port) = host.rsplit_once(':').map_or((host, None), |(name, it)| (name, Some(it)));
    ensure!(
        !name.contains([':', '[']),
        "{host} is no IPv6 address; write one as in fd00::1, or with a port as in [fd00::1]:9000"
    );
    let port = port.map_or(Ok(default_port), str::parse);
    let port = port.ok().with_context(|| format!("{host} has no port after its colon"))?;
    let is_number = |it: &str| it.parse::<u64>().is_ok() || it.to_lowercase().starts_with("0x");
    ensure!(
        !name.split('.').all(is_number),
        "write {host} as four decimal numbers up to 255, with no leading zeros"
    );
    let found = (name, port).to_socket_addrs().ok().and_then(Iterator::min);
    found.with_context(|| format!("{host} has no address"))
}

/// Refuses a new zone that is rather another column, or has taken in a comment, a separator, quotes
/// or something unseen.
pub fn check_new_zone(new: &Config, others: &[Config]) -> Result<()> {
    let Config { name, zone, .. } = new;
    if others.iter().any(|it| it.zone == *zone) {
        return Ok(());
    }
    // What cannot be seen is escaped, and so are plain quotes.
    ensure!(
        zone.escape_debug().eq(zone.chars())
            && !zone.contains(|it| matches!(it, '#' | ',' | ';' | '`' | '\u{2018}'..='\u{201f}')),
        "{name} would be in a zone of its own, {zone:?}; write zones with no quotes, commas, \
         semicolons, backslashes or invisible characters, and put a blank before a comment's #"
    );
    if let Some(what) = other_column(zone, name) {
        bail!(
            "{name} would be in the zone {zone:?}, which looks like {what}; a line is {FORM}, with \
             no blank before the colon, and a zone is a word such as rack-1"
        );
    }
    Ok(())
}

/// What `zone` is more likely to be.
fn other_column(zone: &str, name: &str) -> Option<&'static str> {
    let extends =
        |long: &str, short| long.strip_prefix(short).is_some_and(|it| it.starts_with('.'));
    if zone.parse::<IpAddr>().is_ok() || zone.parse::<SocketAddr>().is_ok() {
        Some("an address")
    } else if zone.starts_with(':') || zone.parse::<u16>().is_ok_and(|it| it >= 1024) {
        Some("a port")
    } else if extends(zone, name) || (!zone.is_empty() && extends(name, zone)) {
        Some("the machine's own name, as in /etc/hosts")
    } else {
        None
    }
}

/// What was read, so that an operator can see a mistake that no check could.
pub fn describe(machines: &[Machine]) -> String {
    let row = |Machine { ip, port, zone, name, .. }: &Machine| {
        let zone = if zone.is_empty() { "-" } else { zone };
        vec![name.clone(), ip.to_string(), port.to_string(), zone.into()]
    };
    table(&["NODE", "ADDRESS", "PORT", "ZONE"], machines.iter().map(row).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn machine(ip: &str, port: u16, zone: &str, name: &str) -> Machine {
        Machine { host: None, ip: ip.parse().unwrap(), port, zone: zone.into(), name: name.into() }
    }

    fn complaint(hosts: &str) -> String {
        format!("{:#}", parse(hosts, 9000).unwrap_err())
    }

    #[test]
    fn a_host_may_have_a_port_a_zone_and_a_name_whatever_ends_its_line() {
        let hosts =
            "# machines\n10.0.0.1\n\n10.0.0.1:9100\track-2 # shared\nfd00::1\t\track-3 cellar\n";
        let expected = [
            machine("10.0.0.1", 9000, "", "n1"),
            machine("10.0.0.1", 9100, "rack-2", "n2"),
            machine("fd00::1", 9000, "rack-3", "cellar"),
        ];
        for end in ["\n", "\r\n", "\r"] {
            assert_eq!(parse(&hosts.replace('\n', end), 9000).unwrap(), expected);
        }
    }

    #[test]
    fn the_names_of_machines_are_listed_unless_they_would_name_buckets() {
        let named =
            |host: &str| Machine { host: Some(host.into()), ..machine("10.0.0.1", 9000, "", "n") };
        let machines =
            [named("Alder.lan"), named("n2.s3.lan"), machine("10.0.0.3", 9000, "", "n3")];
        assert_eq!(
            listings(&machines, Some("s3.lan"), Level::FOURTH),
            [Change::list_host("alder.lan", true)]
        );
        assert_eq!(listings(&machines, None, Level::THIRD), []);
    }

    #[test]
    fn an_ipv6_address_has_a_port_only_after_brackets() {
        let hosts = "2001:db8::1:11\n2001:db8::5054:ff:fe12:3456\n[fd00::1]\n[fd00::1]:9100";
        let expected = [
            machine("2001:db8::1:11", 9000, "", "n1"),
            machine("2001:db8::5054:ff:fe12:3456", 9000, "", "n2"),
            machine("fd00::1", 9000, "", "n3"),
            machine("fd00::1", 9100, "", "n4"),
        ];
        assert_eq!(parse(hosts, 9000).unwrap(), expected);
        for host in ["fd00:1:2:3:4:5:6:7:9100", "fd00::1:19000", "[fd00::1", "[fe80::1%2]:9000"] {
            assert!(complaint(host).contains("is no IPv6 address"), "{host}");
        }
    }

    #[test]
    fn a_list_that_could_not_form_a_cluster_is_refused() {
        assert!(complaint("10.0.0.1\n10.0.0.1:9002").starts_with("line 2: another node uses"));
        assert!(complaint("10.0.0.1\n10.0.0.2 z n1").starts_with("line 2: another node is called"));
        assert!(complaint("10.0.0.1\n::ffff:10.0.0.1").starts_with("line 2: another node uses"));
        assert!(complaint("10.0.0.1\n10.0.0.2\n::ffff:127.0.0.1").contains("cannot reach n3"));
        assert!(complaint("10.0.0.1\n10.0.0.2").contains("at least 3"));
        for host in ["10.0.0.011", "10.0.0.011:9000", "10.1", "0xa.0.0.1"] {
            assert!(complaint(host).contains("no leading zeros"), "{host}");
        }
        assert!(complaint("10.0.0.1\n10.0.0.2\nlocalhost").contains("cannot reach n3"));
    }

    #[test]
    fn a_column_that_may_have_shifted_is_refused() {
        assert!(complaint("10.0.0.1 a\n10.0.0.2\t\tdamson").starts_with("line 2: two tabs"));
        assert!(complaint("10.0.0.1: 9100 a").contains("no port after its colon"));
        let shifted = [":9100", "9100", "10.0.0.1", "[fd00::1]:9000", "alder.lan"];
        shifted.iter().for_each(|zone| assert!(other_column(zone, "alder").is_some(), "{zone}"));
        assert!(other_column("alder", "alder.lan").is_some());
        for zone in ["", "7", "rack-1024", "alder", "alderney", "eu.west"] {
            assert_eq!(other_column(zone, "alder"), None, "{zone}");
        }
    }
}
