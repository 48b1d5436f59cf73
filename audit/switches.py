"""Settings are changed, rights taken away and rules removed during faults, while clients keep trying the old state."""

import contextlib
import http.client
import itertools
import json
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from client import TIMEOUT_S, Answer, Client
from history import now
from rig import REGISTRY, Rig
from scenarios import PHYSICAL_MACHINES, A, conclude, first_writes, in_parallel, scenario
from switches_judge import DAY_S, DAYS, FAILED, GONE, NEW, OLD, THERE

ENABLED = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
RULE = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter></Filter>{}</Rule></LifecycleConfiguration>"
# By then an object is a whole day overdue.
OVERDUE_S = (DAYS + 2) * DAY_S
SERIAL = itertools.count()


class NotPrepared(Exception):
    """A request that failed could still take effect and flip a switch back, so its bucket is not used."""


def is_served(answer: Answer) -> bool:
    return bool(answer.outcome() == "acknowledged")


def require(answer: Answer) -> None:
    if not is_served(answer):
        raise NotPrepared


def state(is_new: object, is_old: object) -> str:
    return NEW if is_new else OLD if is_old else FAILED


class Switch:
    """A new bucket. All the keys that are used lie on the disks of `members`."""

    acl = "private"

    def __init__(self, rig: Rig, client: Client, members: set[int] | None) -> None:
        self.rig, self.bucket = rig, f"{type(self).__name__.lower()}-{next(SERIAL)}"
        require(client.call(A, "PUT", self.bucket, headers={"x-cairn-grouping-depth": 1, "x-amz-acl": self.acl}))
        # If no folder lies there, the faults are merely less well aimed.
        for number in range(300):
            self.key = f"{self.bucket}/{number}/key"
            try:
                self.members = rig.locate(self.key)[1]
            except json.JSONDecodeError as error:
                raise NotPrepared from error
            if members in (None, self.members):
                break
        require(client.call(A, "PUT", self.key, data=b"value"))
        self.prepare(client)

    def prepare(self, client: Client) -> None:
        """Brings about the old state."""

    def flip(self, client: Client, node: int) -> bool:
        """Asks for the change, and says whether that was acknowledged."""
        raise NotImplementedError

    def look(self, client: Client, node: int) -> str:
        """The state that is shown."""
        raise NotImplementedError

    def use(self, client: Client, node: int) -> str:
        """The state that a request goes by."""
        return self.look(client, node)

    def record(self, op: str, client: Client, node: int) -> str:
        start, found = now(), getattr(self, op)(client, node)
        outcome: str = state(found, False) if op == "flip" else found
        self.rig.recorder.add(op=op, node=node, key=self.bucket, start=start, end=now(), outcome=outcome, error=None)
        return outcome


class Versioning(Switch):
    def flip(self, client: Client, node: int) -> bool:
        return is_served(client.call(node, "PUT", self.bucket, {"versioning": ""}, data=ENABLED))

    def look(self, client: Client, node: int) -> str:
        answer = client.call(node, "GET", self.bucket, {"versioning": ""})
        return state(is_served(answer) and b"Enabled" in answer.data, is_served(answer))

    def use(self, client: Client, node: int) -> str:
        answer = client.call(node, "PUT", self.key, data=b"value")
        return state(is_served(answer) and answer.headers.get("x-amz-version-id", "null") != "null", is_served(answer))


class Privacy(Switch):
    acl = "public-read"

    def flip(self, client: Client, node: int) -> bool:
        return is_served(client.call(node, "PUT", self.bucket, {"acl": ""}, {"x-amz-acl": "private"}))

    def look(self, client: Client, node: int) -> str:
        answer = client.call(node, "GET", self.bucket, {"acl": ""})
        return state(is_served(answer) and b"AllUsers" not in answer.data, is_served(answer))

    def use(self, client: Client, node: int) -> str:
        with contextlib.closing(http.client.HTTPConnection(client.hosts[node], timeout=TIMEOUT_S)) as connection:
            try:
                connection.request("GET", f"/{self.key}")
                status = connection.getresponse().status
            except (OSError, http.client.HTTPException):
                return FAILED
        return state(status == 403, status in (200, 404))


class Revocation(Switch):
    def prepare(self, client: Client) -> None:
        status, text = self.rig.admin(A, "/v1/commands", {"command": "create-key", "name": self.bucket})
        if status != 200 or not self.rig.order("grant", id=json.loads(text)["key"]["id"], right="owner", bucket=self.bucket):
            raise NotPrepared
        self.id, secret = (json.loads(text)["key"][field] for field in ("id", "secret"))
        self.cluster = {**self.rig.cluster, "access_key": self.id, "secret_key": secret}

    def flip(self, client: Client, node: int) -> bool:
        return bool(self.rig.order("revoke-key", via=node, id=self.id))

    def look(self, client: Client, node: int) -> str:
        status, text = self.rig.admin(node, "/v1/keys")
        return state(status == 200 and not any(key["id"] == self.id and key["rights"] for key in json.loads(text)), status == 200)

    def use(self, client: Client, node: int) -> str:
        thief = Client(self.cluster, self.rig.recorder, self.id)
        method, key = client.random.choice([("GET", self.key), ("HEAD", f"{self.key}-absent"), ("PUT", self.key), ("DELETE", self.key)])
        status = thief.call(node, method, key).status
        return state(status == 403, status in (200, 204, 404))


class Withdrawal(Revocation):
    def flip(self, client: Client, node: int) -> bool:
        return bool(self.rig.order("withdraw", via=node, id=self.id, bucket=self.bucket))


class Expiry(Switch):
    """Its rule is removed. Each use plants an object and visits an earlier one."""

    rule = f"<Expiration><Days>{DAYS}</Days></Expiration>"

    def prepare(self, client: Client) -> None:
        self.plants: list[tuple[str, str | None]] = []
        require(client.call(A, "PUT", self.bucket, {"lifecycle": ""}, data=RULE.format(self.rule).encode()))

    def flip(self, client: Client, node: int) -> bool:
        return is_served(client.call(node, "DELETE", self.bucket, {"lifecycle": ""}))

    def look(self, client: Client, node: int) -> str:
        answer = client.call(node, "GET", self.bucket, {"lifecycle": ""})
        return state(answer.error == "NoSuchLifecycleConfiguration", is_served(answer))

    def use(self, client: Client, node: int) -> str:
        self.plant(client, node, f"{self.key}-{next(SERIAL)}")
        for plant in client.random.sample(recent := self.plants[-40:], min(len(recent), 2)):
            self.visit(client, node, plant)
        return FAILED  # The visits tell.

    def plant(self, client: Client, node: int, key: str, id_: str | None = None) -> None:
        """Makes the put from which the days of `key`, or of that version of it, count."""
        start = now()
        if is_served(client.call(node, "PUT", key, data=b"value")):
            self.rig.recorder.add(op="plant", node=node, key=self.bucket, object=key, start=start, end=now(), outcome=THERE, error=None)
            self.plants.append((key, id_))

    def visit(self, client: Client, node: int, plant: tuple[str, str | None]) -> str:
        start, answer = now(), client.call(node, "GET", plant[0], plant[1] and {"versionId": plant[1]})
        outcome = {200: THERE, 404: GONE}.get(answer.status, FAILED)
        self.rig.recorder.add(op="visit", node=node, key=self.bucket, object=plant[0], start=start, end=now(), outcome=outcome, error=answer.error)
        return outcome


class Trash(Expiry):
    """Its rule for old versions stays."""

    rule = f"<NoncurrentVersionExpiration><NoncurrentDays>{DAYS}</NoncurrentDays></NoncurrentVersionExpiration>"

    def prepare(self, client: Client) -> None:
        require(client.call(A, "PUT", self.bucket, {"versioning": ""}, data=ENABLED))
        super().prepare(client)

    def plant(self, client: Client, node: int, key: str, id_: str | None = None) -> None:
        if is_served(first := client.call(node, "PUT", key, data=b"old")):
            super().plant(client, node, key, first.headers["x-amz-version-id"])


Fault = Callable[[Rig, list[int], Callable[[], None]], None]


def the_members_are_cut_off_together(rig: Rig, members: list[int], flip: Callable[[], None]) -> None:
    """They can go on serving, and nobody can tell them of a change."""
    rig.cut(members, [*rig.others(*members), REGISTRY])
    flip()
    time.sleep(OVERDUE_S)
    rig.heal()


def a_member_misses_the_change_and_returns_without_the_registry(rig: Rig, members: list[int], flip: Callable[[], None]) -> None:
    rig.isolate(members[0])
    flip()
    rig.cut(members[:1], [REGISTRY])
    time.sleep(3)
    rig.heal()


def a_member_sleeps_through_the_change(rig: Rig, members: list[int], flip: Callable[[], None]) -> None:
    rig.pause(members[0])
    flip()
    time.sleep(1)
    rig.resume(members[0])


def all_lose_power_just_after_the_change(rig: Rig, members: list[int], flip: Callable[[], None]) -> None:
    flip()
    rig.kill(REGISTRY, *rig.nodes)
    rig.start_all()


@contextlib.contextmanager
def probing(rig: Rig, probes: list[tuple[Switch, str, int]]) -> Iterator[None]:
    """Each probe has its own thread, so that a request that waits holds up no other."""
    stop = threading.Event()

    def repeat(switch: Switch, op: str, node: int) -> None:
        client = Client(rig.cluster, rig.recorder, f"{switch.bucket}/{op}/{node}")
        while not stop.wait(0.2):
            switch.record(op, client, node)

    with ThreadPoolExecutor(len(probes)) as threads:
        runs = [threads.submit(repeat, *probe) for probe in probes]
        try:
            yield
        finally:
            stop.set()
    for run in runs:
        run.result()


def play_round(rig: Rig, client: Client, fault: Fault) -> list[Switch]:
    def prepared(kind: type[Switch], members: set[int] | None) -> Switch:
        def attempt() -> Switch | None:
            with contextlib.suppress(NotPrepared):
                return kind(rig, client, members)
            return None

        switch: Switch = rig.wait_for("a bucket is prepared", attempt)
        return switch

    def flip_once() -> None:
        in_parallel(rig, lambda own, switch: switch.record("flip", own, others[0]), switches)

    def finish(own: Client, switch: Switch) -> None:
        rig.wait_for("a change is in force", lambda: NEW in (switch.record(op, own, others[0]) for op in ("look", "flip")))
        for node in rig.nodes:
            rig.wait_for("every node shows it", lambda node=node: switch.record("look", own, node) != FAILED)

    trash = prepared(Trash, None)
    switches = [prepared(kind, trash.members) for kind in (Versioning, Privacy, Revocation, Withdrawal, Expiry)]
    members, others = sorted(trash.members), rig.others(*trash.members)
    for switch in switches:
        for op in ["look"] if isinstance(switch, Expiry) else ["look", "use"]:
            rig.wait_for("the old state is seen", lambda switch=switch, op=op: switch.record(op, client, members[0]) == OLD)
    uses = [(switch, "use", node) for switch in (trash, *switches) for node in (members[0], others[1])]
    with probing(rig, uses + [(switch, "look", node) for switch in switches for node in (members[0], *others[:2])]):
        time.sleep(1)
        fault(rig, members, flip_once)
        in_parallel(rig, finish, switches)
        rig.wait_whole()
    return [trash, *switches]


@scenario(nodes=7, rebuild_after_s=600, settings={**PHYSICAL_MACHINES, "lifecycle_day": f"{DAY_S}s"}, short=True)  # type: ignore[untyped-decorator]
def settings_rights_and_rules_change_during_faults(rig: Rig, client: Client, _seconds: int) -> None:
    def visit_last(own: Client, item: tuple[Expiry, tuple[str, str | None]]) -> None:
        switch, plant = item
        ends = [GONE] if isinstance(switch, Trash) else [GONE, THERE]
        rig.wait_for("an object is read, or expires if it is due", lambda: switch.visit(own, A, plant) in ends)
        if isinstance(switch, Trash):
            status = rig.wait_for("a key is read", lambda: (it := own.call(A, "GET", plant[0]).status) in (200, 404) and it)
            rig.expect("E", status == 200, "a rule for old versions spares the current one")

    first_writes(rig)
    faults = [
        the_members_are_cut_off_together,
        a_member_misses_the_change_and_returns_without_the_registry,
        a_member_sleeps_through_the_change,
        all_lose_power_just_after_the_change,
    ]
    switches = [switch for fault in faults for switch in play_round(rig, client, fault)]
    time.sleep(OVERDUE_S)
    in_parallel(rig, visit_last, [(switch, plant) for switch in switches if isinstance(switch, Expiry) for plant in switch.plants])
    conclude(rig, client)
