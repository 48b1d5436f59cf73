"""Requests that would work, damaged at random. None may end a node, hang it or make it grow.

Most are damaged before they are signed, so that they get past the guard. The damage is decided by a
seed: CAIRN_FUZZ_SEEDS=FIRST..LAST runs others than the usual few, with 1,000 requests for each.
"""

import collections
import contextlib
import os
import random
import re
import select
import socket
from urllib.parse import parse_qsl, quote, urlencode, urlsplit

import bad_input
from botocore.config import Config
from operations import OPERATIONS, Scene, form, perform, successes
from support import MIB, BucketTest, client, memory_growth
from wire import SIGNED_CHUNKS, SIGNED_CHUNKS_AND_TRAILER, UNSIGNED_CHUNKS, Chunked, Request, Signed

# More seeds are off by default, to keep the test quick. Ask for them after a change to the parsing
# of requests. Their gain was not measured. See `journal/who-may-do-what.md`.
FIRST, LAST = map(int, os.environ.get("CAIRN_FUZZ_SEEDS", "1..8").split(".."))
REQUESTS_A_SEED = 1000
MOST_GROWTH = 128 * MIB

PARAMETERS, HEADERS = bad_input.Nonsense.PARAMETERS, bad_input.Nonsense.HEADERS
METHODS = ["GET", "HEAD", "PUT", "POST", "DELETE", "OPTIONS"]
MODES = [UNSIGNED_CHUNKS, SIGNED_CHUNKS, SIGNED_CHUNKS_AND_TRAILER]
NUMBERS = [0, 1, -1, 255, 10_001, 2**16, 2**31, 2**32, 5 << 30, 2**63 - 1, 2**64 - 1, 10**30]
TEXTS = ["", " ", "%", "%00", "%ff", "%2F", "/", "..", "é", "😀", "=", "&", ";", ",", '"', "-", "*"]
TEXTS += ["<", "</", "&#0;", "&x;", "<!--", "<?", '<!DOCTYPE a [<!ENTITY x "y">]>', "ffffffffffffffff"]
TEXTS += ["Thu, 01 Jan 1970 00:00:00 GMT", "Fri, 31 Dec 9999 23:59:59 GMT", "=?UTF-8?B?/w==?="]
WORDS = [text.encode() for text in TEXTS + MODES + list(map(str, NUMBERS))]


class Captured(Exception):
    pass


def specimens(scene):
    """What boto3 would send for each operation: method, path, query, headers and body."""

    def capture(request, **_):
        url, body = urlsplit(request.url), request.body or b""
        headers = {name: value for name, value in request.headers.items() if name != "Expect"}
        query = dict(parse_qsl(url.query, keep_blank_values=True))
        body = body if isinstance(body, bytes) else body.read()
        found.append((request.method, url.path, query, headers, body))
        raise Captured

    found = []
    handler = "before-sign.s3", capture
    RECORDER.meta.events.register(*handler)
    for name in (name for name in OPERATIONS if name != "PostObject"):
        with contextlib.suppress(Captured):
            perform(name, RECORDER, scene)
    RECORDER.meta.events.unregister(*handler)
    return found


RECORDER = client(config=Config(request_checksum_calculation="when_required"))


class Vandal(random.Random):
    def damage(self, data):
        """One change to a random stretch of `data`."""
        start = self.randint(0, len(data))
        end = min(start + self.choice([0, 1, 1, 4, 30, len(data)]), len(data))
        if (tokens := list(re.finditer(rb"\w+|<[^<]*", data))) and self.random() < 0.5:
            start, end = self.choice(tokens).span()
        repeated = data[start:end][:64] * self.choice([2, 3, 1000])
        put = self.choice([b"", self.randbytes(1), repeated, *self.choices(WORDS, k=3)])
        return data[:start] + put + data[end:]

    def text(self, text):
        damaged = self.damage(text.encode()).decode(errors="replace")
        return re.sub(r"[\x00-\x1f\x7f]", "", damaged).strip()

    def damage_one(self, values, more_names):
        name = self.choice(list(values) if values and self.random() < 0.6 else more_names)
        return values | {name: self.text(values.get(name, ""))}

    def before_signing(self, specimen, others):
        method, path, query, headers, body = specimen
        for _ in range(self.choice([0, 1, 1, 1, 2, 4])):
            other = self.choice(others)
            match self.randrange(8):
                case 0:
                    method = self.choice(METHODS)
                case 1:
                    path = "/" + quote(self.text(path[1:]), safe="/%")
                case 2 | 3:
                    query = self.damage_one(query, PARAMETERS + list(other[2]))
                case 4:
                    headers = self.damage_one(headers, HEADERS + list(other[3]))
                case 5:
                    query, headers = query | other[2], headers | other[3]
                case _:
                    body = self.damage(body or other[4])
                    headers = {name: it for name, it in headers.items() if "checksum" not in name}
        return Signed(method, f"{path}?{urlencode(query, quote_via=quote)}", body, headers)

    def request(self, scene, specimens):
        """Where to send it, its bytes, whether it is framed right, and whether it is a stranger's."""
        kind, path = self.randrange(10), f"/{scene.names[0]}/key"
        if kind == 0:
            chunks = [self.randbytes(self.choice([1, 10, 9000])) for _ in range(self.randrange(3))]
            declared_bytes = self.choice([None, None, self.choice(NUMBERS)])
            request = Chunked(path, chunks, self.choice(MODES), declared_bytes)
            request.body = self.damage(request.body)
        elif kind == 1:
            url = self.choice(PRESIGNERS).generate_presigned_url("get_object", scene.object)
            request = Request("GET", url)
        elif kind == 3:
            request = form(self.choice(PRESIGNERS), scene)
            request.body = self.damage(request.body)
        else:
            request = self.before_signing(self.choice(specimens), specimens)
        if kind == 4:
            del request.headers["Authorization"]
        wire = request.head() + request.body
        is_whole = kind not in (1, 2)
        return request.address, wire if is_whole else self.damage(wire), is_whole, kind == 4


PRESIGNERS = [client(config=Config(signature_version=version)) for version in ("s3", "s3v4")]


def exchange(address, wire, is_whole):
    """The status of the answer, or None if the connection was closed without one."""
    with socket.create_connection(address, 120) as connection:
        try:
            connection.sendall(wire)
            # A write is given up if its sender has hung up, but a damaged request may lack its end.
            select.select([connection], [], [], 10 if is_whole else 0.05)
            connection.shutdown(socket.SHUT_WR)
            answer = b"".join(iter(lambda: connection.recv(MIB), b""))
        except TimeoutError:
            raise
        except OSError:
            return None
    return int(answer[9:12]) if answer else None


class Fuzz(BucketTest):
    def test_damaged_requests(self):
        self.put("bystander")
        statuses, done, last = collections.Counter(), successes(), b""
        with memory_growth() as growth:
            for seed in range(FIRST, LAST + 1):
                vandal = Vandal(seed)
                for count in range(REQUESTS_A_SEED):
                    # Requests that still work wear a scene out.
                    if count % 50 == 0:
                        scene = Scene(vandal.choice(["private", "public-read"]))
                        originals = specimens(scene)
                    address, wire, is_whole, is_unsigned = vandal.request(scene, originals)
                    try:
                        status = exchange(address, wire, is_whole)
                    except ConnectionRefusedError:
                        self.fail(f"seed {seed} ended the node, with {last[:2000]}")
                    self.assertNotEqual(status, 500, f"seed {seed}: {wire[:2000]}")
                    if is_unsigned and not wire.startswith((b"GET", b"HEAD", b"OPTIONS")):
                        self.assertNotIn(status, range(400), f"seed {seed}: {wire[:2000]}")
                    statuses[status] += 1
                    last = wire
        print(f"{statuses.most_common()}; nodes grew by {[it // MIB for it in growth]} MiB")
        self.assertLess(max(growth), MOST_GROWTH)
        self.assert_holds("bystander", b"value")
        unreached = [name for name, count in successes().items() if count == done[name]]
        self.assertEqual(unreached, [], "no request got as far as these")
