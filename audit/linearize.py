"""Whether the history of one key has an order that a single object would give.

The search walks through time and keeps every state that the object can be in. A write is put off
until the end of some request forces it, and a state is dropped when another leaves every choice
that it does. There is no budget: the answer is exact.

The order is strict. A write that failed may take effect late or never, but once its client has had
the error it cannot follow a write that began afterwards and was acknowledged.
"""

import math
from collections import defaultdict
from typing import NamedTuple

ABSENT = None


class Value(NamedTuple):
    etag: str | None = ABSENT
    tag: str | None = None


class Step(NamedTuple):
    start: float
    end: float  # Infinite if no answer came.
    needs: tuple = ()  # ("is", etag), ("is-not", etag) or ("tagged", tag), of the value that it meets.
    gives: tuple = ()  # ("value", etag, tag) or ("tag", tag). A read gives nothing.
    failed: bool = False  # A write that need not take effect.
    entry: dict | None = None

    def fits(self, value):
        match self.needs:
            case ("is", etag):
                return value.etag == etag
            case ("is-not", etag):
                return value.etag != etag
            case ("tagged", tag):
                return value.etag is not ABSENT and value.tag == tag
        return True

    def after(self, value):
        match self.gives:
            case ("value", etag, tag):
                return Value(etag, tag)
            case ("tag", tag):
                return Value(value.etag, tag)
        return value

    def shuts_out(self, other):
        return bool(self.gives) and not self.failed and other.failed and other.end < self.start

    @property
    def blind(self):
        return self.gives[:1] == ("value",) and not self.needs


class State(NamedTuple):
    value: Value
    owed: frozenset  # Requests under way that have yet to take effect.
    spent: frozenset  # Writes that can no longer take effect.


def with_unseen_values_alike(steps):
    """Failed puts that nothing names are interchangeable, and after an outage there are hundreds of them."""
    named = {step.needs[1] for step in steps if step.needs} | {ABSENT}

    def unseen(step):
        return step.failed and step.gives[0] == "value" and step.gives[1] not in named and step.gives[2] not in named - {None}

    untagged = {step.gives: ("value", "unseen", step.gives[2] and "unseen") for step in steps if unseen(step)}
    return [step._replace(gives=untagged[step.gives]) if unseen(step) else step for step in steps]


class Frontier:
    """A set of states, without those that owe more and have spent more than another."""

    def __init__(self, states=()):
        self.by_value = defaultdict(list)
        for state in states:
            self.add(state)

    def add(self, new):
        known = self.by_value[new.value]
        if any(old.owed <= new.owed and old.spent <= new.spent for old in known):
            return False
        known[:] = [old for old in known if not (new.owed <= old.owed and new.spent <= old.spent)] + [new]
        return True

    def states(self):
        return [state for known in self.by_value.values() for state in known]


def first_unexplained(steps):
    """The request at whose end no order is left, or None."""
    steps = with_unseen_values_alike(steps)
    moments = [(step.start, False, index) for index, step in enumerate(steps)]
    moments += [(step.end, True, index) for index, step in enumerate(steps) if not step.failed]
    writes, shut_out = set(), {}  # The writes that have begun and may yet take effect, and which of them each ends.

    def choices(state):
        """Of failed writes that do the same, the one that is shut out first will do."""
        alike = set()
        for index in sorted(writes - state.spent, key=lambda index: steps[index].end):
            step = steps[index]
            if step.fits(state.value) and not (step.failed and (step.needs, step.gives) in alike):
                alike |= {(step.needs, step.gives)} if step.failed else set()
                yield index

    def apply(state, index):
        write = steps[index]
        value, spent = write.after(state.value), state.spent | {index} | (shut_out[index] & writes)

        def settled(other):
            """A read that sees the value, or a write that may as well have come just before this one."""
            if not steps[other].gives:
                return steps[other].fits(value)
            return write.blind and steps[other].blind and index not in shut_out[other] and shut_out[other] & writes <= spent

        return State(value, frozenset(other for other in state.owed if other != index and not settled(other)), spent)

    def force(states, index):
        queue, visited, reached = list(states), Frontier(states), []
        for state in queue:
            if index not in state.owed:
                reached.append(state._replace(spent=state.spent - {index}))
            if index in state.owed or index in writes - state.spent:
                queue += filter(visited.add, (apply(state, choice) for choice in choices(state)))
        return Frontier(reached).states()

    states = [State(Value(), frozenset(), frozenset())]
    for _, ends, index in sorted(moments):
        step = steps[index]
        if ends:
            if not (states := force(states, index)):
                return step
            over = frozenset.intersection(*(state.spent for state in states))
            writes -= over | {index}
            states = [state._replace(spent=state.spent - over) for state in states]
            continue
        if step.gives:
            shut_out[index] = {other for other in writes if step.shuts_out(steps[other])}
            writes.add(index)
        if not step.failed:
            states = [s if not step.gives and step.fits(s.value) else s._replace(owed=s.owed | {index}) for s in states]
    return None
