//! The examples in `deploy/`, in front of a cluster's nodes.

use std::fs;
use std::process::Command;

use super::{Cluster, Ports, Process, S3, eventually};

const NGINX: &str = include_str!("../../../../deploy/nginx.conf");

/// Runs an example with only this machine's addresses put in.
pub struct Balancer {
    pub url: String,
    _process: Process,
    _ports: Ports,
}

impl Balancer {
    pub fn haproxy(cluster: &Cluster) -> Self {
        Self::start(cluster, include_str!("../../../../deploy/haproxy.cfg"), |text| {
            let file = cluster.folder().join("haproxy.cfg");
            fs::write(&file, format!("global\n    maxconn 100\n    nbthread 2\n{text}")).unwrap();
            let mut command = Command::new("haproxy");
            command.args(["-db", "-f"]).arg(file);
            command
        })
    }

    pub fn nginx(cluster: &Cluster) -> Self {
        Self::nginx_with(cluster, NGINX)
    }

    /// With a plain proxy before it, which speaks HTTP/1.0.
    pub fn nginx_behind_a_proxy(cluster: &Cluster) -> Self {
        let inner = format!("unix:{}", cluster.folder().join("inner").display());
        let outer = format!(
            "server {{ listen 8080; proxy_set_header Host $http_host; proxy_buffering off;
                location / {{ proxy_pass http://{inner}; }} }}"
        );
        Self::nginx_with(cluster, &(NGINX.replace("8080", &inner) + &outer))
    }

    /// It also speaks HTTP/2, at the socket `h2` in the cluster's folder.
    pub fn nginx_with_http_2(cluster: &Cluster) -> Self {
        let both = format!("8080; listen unix:{} http2", cluster.folder().join("h2").display());
        Self::nginx_with(cluster, &NGINX.replace("8080", &both))
    }

    fn nginx_with(cluster: &Cluster, example: &str) -> Self {
        Self::start(cluster, example, |text| {
            let inherited = "access_log off; gzip on; charset utf-8; ssi on;";
            let kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
            let folders = kinds.map(|kind| format!("{kind}_temp_path {kind};")).concat();
            let main = "daemon off; master_process off; pid nginx.pid; events {}";
            let file = cluster.folder().join("nginx.conf");
            fs::write(&file, format!("{main} http {{ {inherited} {folders}\n{text} }}")).unwrap();
            let mut command = Command::new("nginx");
            command.args(["-e", "stderr", "-p"]).arg(cluster.folder()).arg("-c").arg(file);
            command
        })
    }

    fn start(cluster: &Cluster, example: &str, command: impl Fn(String) -> Command) -> Self {
        let ports = Ports::claim();
        let front = format!("127.0.0.1:{}", ports.first);
        let admin_port = cluster.manifest.nodes[0].admin.rsplit(':').next().unwrap();
        let mut text =
            example.replace("bind :8080", "bind 8080").replace(" 8080", &format!(" {front}"));
        text = text.replace("port 9001", &format!("port {admin_port}"));
        for (rack, node) in (1..).zip(&cluster.manifest.nodes) {
            text = text
                .replace(&format!("10.0.{rack}.11:9000"), node.s3.trim_start_matches("http://"));
        }
        assert!(!text.contains(" 10.0."), "{text}");
        let mut command = command(text);
        command.env("PATH", cairn_xtask::debian::search_path());
        let process = Process::spawn(&mut command, &cluster.folder().join("balancer.log"));
        let balancer = Self { url: format!("http://{front}"), _process: process, _ports: ports };
        eventually("the balancer to start", || balancer.s3(cluster).create_bucket());
        balancer
    }

    /// A client of a bucket that exists.
    pub fn s3(&self, cluster: &Cluster) -> S3 {
        let mut manifest = cluster.manifest.clone();
        manifest.nodes[0].s3.clone_from(&self.url);
        S3::new(&manifest, 0, "photos")
    }
}
