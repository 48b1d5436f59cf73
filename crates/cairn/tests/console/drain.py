"""Takes a node out of the cluster from the console, and reads what that says meanwhile."""

import re
import signal

from playwright.sync_api import expect
from support import choose, command, signal_node, status, take_steps


def heading(page):
    return page.locator("#nodes summary", has_text="n4")


def drain_a_node_with_a_failed_disk(page):
    failed = status(page)["nodes"][3]["disks"][0]
    command(page, "declare-lost", node="n4", disk=str(failed["id"]))
    while (seen := status(page))["to_move"] or seen["troubles"]:
        pass
    heading(page).get_by_text("Drain").click()
    choose(page, "Drain")
    expect(heading(page)).to_contain_text("drained: forget it, and then stop it")


def stop_it_before_it_is_forgotten(page):
    signal_node(3, signal.SIGKILL)
    expect(page.locator("#verdict li")).to_have_text([re.compile("^node n4 is drained and has stopped; run `cairn admin forget n4`")])
    heading(page).get_by_role("button", name="Forget").click()
    choose(page, "Forget")
    expect(page.locator("dialog")).to_contain_text("Forgot n4")
    choose(page, "Close")
    expect(heading(page)).to_have_count(0)
    expect(page.locator("#verdict")).to_have_class("good")


def watch_a_drain_that_is_stuck(page):
    # A real one is over between two looks, so the page is told of one.
    seen = status(page)
    page.clock.install()
    page.route("**/v1/status?*", lambda route: route.fulfill(json=seen))
    for partitions, to_hand_over, words in [(64, 236, "300 partitions to go"), (32, 224, "256 partitions to go, about")]:
        seen["nodes"][3]["disks"][0] |= {"state": "draining", "partitions": partitions, "to_hand_over": to_hand_over}
        seen["to_move"] = partitions + to_hand_over
        expect(page.locator("#rebuild")).to_contain_text(words)
    expect(heading(page)).to_contain_text("draining, 256 partitions to go")
    page.clock.set_system_time(page.evaluate("Date.now()") / 1000 + 3600)
    expect(page.locator("#rebuild")).to_have_text("256 partitions to go, none done in the last 60 min")
    page.unroute_all(behavior="wait")


def read_what_a_death_means(page):
    signal_node(3, signal.SIGKILL)
    expect(page.locator("#verdict")).to_contain_text("Requests are served")
    expect(page.locator("#verdict")).to_contain_text("The rebuild starts when a disk has been away for 1m")
    signal_node(2, signal.SIGKILL)
    expect(page.locator("#verdict")).to_contain_text("Some requests fail")
    assert not any("Requests are served" in it for it in status(page)["outlook"])


take_steps(globals())
