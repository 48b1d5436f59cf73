"""Whether the history of one key has an order that a single register would give.

The search walks through time and keeps every state that the register can be in: its value, which
of the requests under way have already taken effect, and how many deletes of unknown outcome have
been used. A write is put off until some request's end forces it. No two puts have the same value,
which keeps the states few and needs no budget: the answer is exact.
"""

import math
from collections import Counter
from typing import NamedTuple

ABSENT = None


class Step(NamedTuple):
    writes: bool
    value: str | None
    start: float
    end: float  # Infinite for a write of unknown outcome: it may take effect at any later time, or never.
    entry: dict | None = None


def linearizable(steps):
    reads_to_come = Counter(step.value for step in steps if not step.writes)
    # Nothing can depend on a put of unknown outcome that nobody read.
    steps = [step for step in steps if step.end < math.inf or step.value is ABSENT or reads_to_come[step.value]]
    moments = [(step.start, False, index) for index, step in enumerate(steps)]
    moments += [(step.end, True, index) for index, step in enumerate(steps) if step.end < math.inf]
    running, spare_deletes = set(), 0
    states = {(ABSENT, frozenset()): 0}  # To the fewest spare deletes used in getting there.

    def awaited(value):
        return value is not ABSENT and reads_to_come[value] > 0

    def after(value, done):
        """The state once `value` is written. Puts that no later read needs slip in just before it."""
        passed = {steps[i].value for i in running - done if steps[i].writes and not awaited(steps[i].value)}
        passed.discard(ABSENT)
        seen = {i for i in running if steps[i].value in passed or (not steps[i].writes and steps[i].value == value)}
        return value, done | seen

    def force(index):
        reached, visited, queue = {}, {}, list(states.items())
        while queue:
            (value, done), used = queue.pop()
            if visited.get((value, done), math.inf) <= used:
                continue
            visited[value, done] = used
            if index in done:
                state = value, done - {index}
                reached[state] = min(used, reached.get(state, used))
            elif not awaited(value):
                queue += [(after(steps[i].value, done | {i}), used) for i in running - done if steps[i].writes]
                if used < spare_deletes and value is not ABSENT:
                    queue.append((after(ABSENT, done), used + 1))
        return reached

    for _, ends, index in sorted(moments):
        step = steps[index]
        if ends:
            states = force(index)
            running.remove(index)
            if not states:
                return False
        elif step.writes and step.value is ABSENT and step.end == math.inf:
            spare_deletes += 1
        else:
            running.add(index)
            if not step.writes:
                reads_to_come[step.value] -= 1
                states = {(v, done | {index} if v == step.value else done): n for (v, done), n in states.items()}
    return True
