"""Programs that move files or objects, and so destroy the source once they think that it has been copied."""

import os
import subprocess
from collections.abc import Callable
from urllib.parse import urlsplit

from other_clients import IDENTITY
from support import CLUSTER

AUTHORITY: str | None = CLUSTER.get("authority_file")


def start(*command: str, **variables: str) -> subprocess.Popen[bytes]:
    environment = os.environ | IDENTITY | {"AWS_EC2_METADATA_DISABLED": "true"} | variables
    return subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL)


def aws(endpoint: str, source: str, target: str) -> subprocess.Popen[bytes]:
    trust = ["--ca-bundle", AUTHORITY] if AUTHORITY else []
    return start(os.environ["CAIRN_AWS_CLI"], "--endpoint-url", endpoint, *trust, "s3", "mv", "--recursive", source, target)


def rclone(endpoint: str, source: str, target: str) -> subprocess.Popen[bytes]:
    trust = ["--ca-cert", AUTHORITY] if AUTHORITY else []
    places = [place.replace("s3://", ":s3:") for place in (source, target)]
    return start("rclone", "move", *trust, *places, RCLONE_S3_PROVIDER="Other", RCLONE_S3_ENV_AUTH="true", RCLONE_S3_ENDPOINT=endpoint)


def s3cmd(endpoint: str, source: str, target: str) -> subprocess.Popen[bytes]:
    """Only between buckets, and without TLS."""
    host = urlsplit(endpoint).netloc
    return start("s3cmd", "--no-ssl", "--host", host, "--host-bucket", host, "mv", "--recursive", source, target)


Mover = Callable[[str, str, str], subprocess.Popen[bytes]]
