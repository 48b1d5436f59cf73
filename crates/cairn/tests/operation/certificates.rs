//! What `--tls` makes, when a node or the operator's folder moves, and which renewals are taken up.

use std::fs;
use std::path::Path;

use cairn::{AdminClient, READY_PATH};
use rcgen::CertifiedIssuer;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{self, server::ParsedCertificate};

use crate::harness::{Cluster, EtcdCluster, Signal, cairn, eventually, succeeded};

const YEAR_3000_S: u64 = 32_503_680_000;

fn replace_in(file: &Path, old: &str, new: &str) {
    fs::write(file, fs::read_to_string(file).unwrap().replace(old, new)).unwrap();
}

#[test]
fn a_node_that_has_moved_gets_a_certificate_for_its_new_address() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up_with(&etcd, 3, &["--tls"]);
    let certificate = |node: &str| cluster.folder().join(format!("nodes/{node}.tls.pem"));
    let (unmoved, foreign) = (certificate("n1"), certificate("n3"));
    let before = fs::read(&unmoved).unwrap();
    // One that another authority has signed is the operator's own.
    let own = rcgen::generate_simple_self_signed(["n3.example".into()]).unwrap().cert.pem();
    fs::write(&foreign, &own).unwrap();

    replace_in(&cluster.config_path(1), "127.0.0.12", "127.0.0.32");
    replace_in(&cluster.folder().join("hosts"), "127.0.0.12", "127.0.0.32");
    cluster.run_setup(&etcd, &["--tls"]);
    assert_eq!(fs::read(&unmoved).unwrap(), before);
    assert_eq!(fs::read_to_string(&foreign).unwrap(), own);

    cluster.spawn(1, &["--format"]);
    // It is alone, but a client that checks its certificate gets an answer.
    cluster.wait_for_complaint(1, READY_PATH, "`cluster.first_nodes`");
}

#[test]
fn a_folder_that_has_moved_says_which_file_it_misses() {
    let etcd = EtcdCluster::start();
    let cluster = Cluster::set_up_with(&etcd, 3, &["--tls"]);
    fs::rename(cluster.folder().join("nodes"), cluster.folder().join("kept")).unwrap();
    let asked = cairn().args(["admin", "nodes", "--cluster"]).arg(cluster.folder()).output();
    let complaint = succeeded(asked.unwrap()).unwrap_err();
    assert!(complaint.contains("nodes/authority.pem"), "{complaint}");
    assert!(complaint.contains("`authority_file`"), "{complaint}");
}

#[test]
fn setup_keeps_the_authority_and_the_certificate_of_a_node_that_listens_on_every_address() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up_with(&etcd, 3, &["--tls"]);
    let kept = ["authority.key", "nodes/n2.tls.pem"].map(|it| cluster.folder().join(it));
    let read = || kept.each_ref().map(|it| fs::read(it).unwrap());
    let before = read();
    replace_in(&cluster.config_path(1), "s3 = \"127.0.0.12", "s3 = \"0.0.0.0");
    fs::remove_file(cluster.folder().join("nodes/authority.pem")).unwrap();
    cluster.run_setup(&etcd, &["--tls"]);
    assert!(cluster.manifest.nodes[1].s3.contains("0.0.0.0"));
    assert!(read() == before);

    cluster.spawn(0, &["--format"]);
    cluster.wait_for_complaint(0, READY_PATH, "`cluster.first_nodes`");
}

#[test]
fn a_running_node_takes_up_a_new_certificate_and_keeps_the_old_one_until_that_is_whole() {
    let cluster = Cluster::dev(&["--tls"]);
    let new = rcgen::generate_simple_self_signed(["127.0.0.11".into()]).unwrap();
    let (folder, trusted) = (cluster.folder().join("n1"), cluster.folder().join("new.pem"));
    fs::write(&trusted, new.cert.pem()).unwrap();
    let ask_with_new_trust = || {
        let client = AdminClient::new(&cluster.manifest.nodes[0].admin, "", Some(&trusted));
        client.text(READY_PATH).map_err(|error| format!("{error:#}"))
    };

    fs::write(folder.join("tls.pem"), new.cert.pem()).unwrap();
    eventually("a warning", || {
        let log = fs::read_to_string(folder.join("log")).unwrap();
        if log.contains("the old certificate stays in use") { Ok(()) } else { Err(log) }
    });
    cluster.wait_until_ready(0);
    ask_with_new_trust().unwrap_err();

    fs::write(folder.join("tls.key"), new.signing_key.serialize_pem()).unwrap();
    eventually("the new certificate", ask_with_new_trust);
    cluster.admin_text(0, READY_PATH).unwrap_err();
}

/// Writes a certificate for `host` to `file`, and its key beside it. It is valid between two new years.
fn issue(file: &Path, host: &str, years: [i32; 2]) {
    let mut params = rcgen::CertificateParams::new([host.to_owned()]).unwrap();
    [params.not_before, params.not_after] = years.map(|year| rcgen::date_time_ymd(year, 1, 1));
    let key = rcgen::KeyPair::generate().unwrap();
    fs::write(file, params.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(file.with_extension("key"), key.serialize_pem()).unwrap();
}

fn wait_for_warning(cluster: &Cluster, words: &str) {
    cluster.wait_for_status(words, |it| it.warnings.iter().any(|it| it.contains(words)));
}

#[test]
fn a_running_node_keeps_a_valid_certificate_rather_than_one_that_clients_would_refuse() {
    let cluster = Cluster::dev(&["--tls"]);
    for (host, years, flaw) in [
        ("127.0.0.12", [2000, 2001], "expired at 2001-01-01T00:00:00Z"),
        ("127.0.0.12", [3000, 3001], "is not valid before 3000-01-01T00:00:00Z"),
        ("127.0.0.13", [2000, 3000], "is not for 127.0.0.12"),
    ] {
        issue(&cluster.folder().join("n2/tls.pem"), host, years);
        wait_for_warning(&cluster, flaw);
        cluster.wait_until_ready(1);
        let checked = cairn().arg("check-config").arg(cluster.config_path(1)).output().unwrap();
        assert!(String::from_utf8(checked.stderr).unwrap().contains(flaw));
    }
}

#[test]
fn a_running_node_keeps_a_whole_chain_rather_than_a_broken_one() {
    let cluster = Cluster::dev(&["--tls"]);
    let key = || rcgen::KeyPair::generate().unwrap();
    let authority_until = |year: i32| {
        let mut params = rcgen::CertificateParams::default();
        params.distinguished_name.push(rcgen::DnType::CommonName, year.to_string());
        params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        params.not_after = rcgen::date_time_ymd(year, 1, 1);
        params
    };
    let root = CertifiedIssuer::self_signed(authority_until(4000), key()).unwrap();
    let [good, expired] = [3000, 2001]
        .map(|it| CertifiedIssuer::signed_by(authority_until(it), key(), &root).unwrap());
    let trusted = cluster.manifest.authority_file.as_ref().unwrap();
    fs::write(trusted, fs::read_to_string(trusted).unwrap() + &root.pem()).unwrap();
    let renew = |issuer: &CertifiedIssuer<rcgen::KeyPair>, purpose, between: &str| {
        let mut params = rcgen::CertificateParams::new(["127.0.0.12".to_owned()]).unwrap();
        params.extended_key_usages = vec![purpose];
        let (key, file) = (key(), cluster.folder().join("n2/tls.pem"));
        fs::write(&file, params.signed_by(&key, issuer).unwrap().pem() + between).unwrap();
        fs::write(file.with_extension("key"), key.serialize_pem()).unwrap();
    };

    renew(&good, ServerAuth, &format!("\u{feff}{}", good.pem()));
    eventually("the expiry of the intermediate certificate", || {
        let expiry_s = cluster.metric(1, "cairn_certificate_expiry_timestamp_seconds");
        (expiry_s == YEAR_3000_S).then_some(()).ok_or(expiry_s.to_string())
    });
    let damaged = root.pem().replace(root.pem().split_inclusive('\n').nth(3).unwrap(), "");
    for (issuer, purpose, between, flaw) in [
        (
            &good,
            ServerAuth,
            good.pem() + &damaged,
            "certificate 3 in `tls.certificate_file` is damaged",
        ),
        (&expired, ServerAuth, expired.pem(), "that is outside its dates"),
        (&good, ServerAuth, String::new(), "lacks its intermediate certificate"),
        (&good, ClientAuth, good.pem(), "is not for servers"),
    ] {
        renew(issuer, purpose, &between);
        wait_for_warning(&cluster, flaw);
        cluster.wait_until_ready(1);
    }
}

/// Fails unless the certificate in `file` is for each of `names`.
fn check_names(file: &Path, names: &[&str]) -> Result<(), rustls::Error> {
    let certificate = CertificateDer::from_pem_file(file).unwrap();
    let parsed = ParsedCertificate::try_from(&certificate).unwrap();
    names.iter().try_for_each(|&name| verify_server_name(&parsed, &name.try_into().unwrap()))
}

#[test]
fn the_clusters_authority_certifies_the_domain_even_if_that_is_set_later() {
    let names = ["127.0.0.12", "s3.example", "photos.s3.example"];
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up_with(&etcd, 3, &["--tls"]);
    let file = cluster.folder().join("machines/n2/n2.tls.pem");
    check_names(&file, &names).unwrap_err();
    let said = cluster.run_setup(&etcd, &["--set", "s3.domain=s3.example"]);
    assert!(said.contains("NAME.tls.pem"), "{said}");
    check_names(&file, &names).unwrap();
    assert!(cluster.run_setup(&etcd, &[]).contains("No setting"));
}

#[test]
fn a_running_node_keeps_its_certificate_if_some_clients_would_refuse_the_new_one() {
    let cluster = Cluster::dev(&["--tls", "--set", "s3.domain=s3.example"]);
    let file = cluster.folder().join("n2/tls.pem");
    check_names(&file, &["photos.s3.example"]).unwrap();
    let key = || rcgen::KeyPair::generate().unwrap();
    let authority = |name: &str, year| {
        let mut params = rcgen::CertificateParams::default();
        params.distinguished_name.push(rcgen::DnType::CommonName, name);
        params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        params.not_after = rcgen::date_time_ymd(year, 1, 1);
        CertifiedIssuer::self_signed(params, key()).unwrap()
    };
    let (root, trusted) =
        (authority("root", 4000), cluster.manifest.authority_file.as_ref().unwrap());
    fs::write(trusted, fs::read_to_string(trusted).unwrap() + &root.pem()).unwrap();
    let renew = |spoil: fn(&mut rcgen::CertificateParams), rest: &str| {
        let names = ["127.0.0.12", "s3.example", "*.s3.example"].map(String::from);
        let (mut params, key) = (rcgen::CertificateParams::new(names).unwrap(), key());
        params.not_after = rcgen::date_time_ymd(3000, 1, 1);
        params.key_usages = vec![rcgen::KeyUsagePurpose::DigitalSignature];
        spoil(&mut params);
        fs::write(&file, params.signed_by(&key, &root).unwrap().pem() + rest).unwrap();
        fs::write(file.with_extension("key"), key.serialize_pem()).unwrap();
    };
    let expiry_s = || cluster.metric(1, "cairn_certificate_expiry_timestamp_seconds");
    let expect_refused = |spoil, flaw: &str| {
        renew(spoil, "");
        wait_for_warning(&cluster, flaw);
        assert!(expiry_s() > YEAR_3000_S, "it was taken up, though it {flaw}");
    };
    expect_refused(|it| it.subject_alt_names.truncate(2), "is not for *.s3.example");
    expect_refused(
        |it| it.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained),
        "CA:TRUE",
    );
    expect_refused(|it| it.key_usages = vec![rcgen::KeyUsagePurpose::CrlSign], "digitalSignature");
    let add_a_critical_extension = |params: &mut rcgen::CertificateParams| {
        let mut unknown = rcgen::CustomExtension::from_oid_content(&[2, 999, 1], vec![5, 0]);
        unknown.set_criticality(true);
        params.custom_extensions.push(unknown);
    };
    expect_refused(add_a_critical_extension, "UnsupportedCriticalExtension");

    // No client needs the last of this chain.
    renew(|_| (), &authority("cross-signed", 2001).pem());
    eventually("the new expiry", || {
        (expiry_s() == YEAR_3000_S).then_some(()).ok_or(expiry_s().to_string())
    });
}

#[test]
fn a_certificate_of_version_1_is_refused_as_such() {
    let etcd = EtcdCluster::start();
    let cluster = Cluster::set_up_with(&etcd, 3, &["--tls"]);
    // It has no field for its version, and begins with its serial number.
    let pem = "-----BEGIN CERTIFICATE-----\nMAUwAwIBAQ==\n-----END CERTIFICATE-----\n";
    fs::write(cluster.folder().join("nodes/n1.tls.pem"), pem).unwrap();
    let checked = cairn().arg("check-config").arg(cluster.config_path(0)).output().unwrap();
    assert!(succeeded(checked).unwrap_err().contains("X.509 version 1"));
}

#[test]
fn a_node_that_starts_with_an_expired_certificate_serves_its_peers_and_is_warned_of() {
    let mut cluster = Cluster::dev(&["--tls"]);
    assert!(cluster.metric(1, "cairn_certificate_expiry_timestamp_seconds") > YEAR_3000_S);
    let file = cluster.folder().join("n2/tls.pem");
    cluster.end(1, Signal::TERM);
    issue(&file, "127.0.0.12", [2000, 2001]);
    cluster.spawn(1, &[]);
    wait_for_warning(&cluster, "node n2: its certificate expired");
    issue(&file, "127.0.0.12", [2000, 3000]);
    cluster.wait_for_status("no warning", |it| it.warnings.is_empty() && it.troubles.is_empty());
}

#[test]
fn setup_bundles_no_certificate_that_has_expired() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up_with(&etcd, 3, &["--tls"]);
    let [source, bundled] =
        ["nodes", "machines/n2"].map(|it| cluster.folder().join(it).join("n2.tls.pem"));
    let before = fs::read(&bundled).unwrap();
    issue(&source, "127.0.0.12", [2000, 2001]);
    let refusal = succeeded(cluster.setup_command(&etcd, &[]).output().unwrap()).unwrap_err();
    assert!(refusal.contains("n2.tls.pem expired at 2001"), "{refusal}");
    assert_eq!(fs::read(&bundled).unwrap(), before);

    issue(&source, "n3.example", [2000, 3000]);
    assert!(cluster.run_setup(&etcd, &[]).contains("n2.tls.pem is not for 127.0.0.12"));
}
