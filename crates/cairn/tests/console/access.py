"""Changes and revokes keys in the console, and uses it with a read-only token."""

import re
import signal

from playwright.sync_api import expect
from support import choose, command, manifest, origin, put, signal_node, status, take_steps


def change_and_revoke_a_key(page):
    id = command(page, "create-key", name="<i>web</i>")["key"]["id"]
    page.click("nav >> text=Keys")
    row = page.locator("#keys tr", has_text=id)

    def change(bucket, right, expected, prefixes=None, creates=None):
        row.get_by_text("Change").click()
        expect(page.locator("dialog h2")).to_have_text(f"The key {id} of <i>web</i>")
        page.locator("dialog select").first.select_option(bucket)
        page.locator("dialog select").last.select_option(label=right)
        if prefixes is not None:
            page.fill("dialog textarea", prefixes)
        if creates is not None:
            page.get_by_label("May create buckets").set_checked(creates)
        choose(page, "Save")
        expect(row.locator("td").nth(2)).to_have_text(expected)

    change("kept", "read", "read on kept under a/ and b c/", prefixes="a/\nb c/\n")
    change("kept", "write", "write on kept under a/ and b c/")
    change("*", "read", "read on *, write on kept under a/ and b c/, creates buckets", creates=True)
    change("kept", "none", "read on *", creates=False)
    expect(page.locator("#keys-notice")).to_contain_text("still has the read right on '*'")

    for choice, left in [("Cancel", 1), ("Revoke", 0)]:
        row.get_by_text("Revoke").click()
        choose(page, choice)
        expect(page.locator("dialog")).to_have_count(0)
        assert [it["id"] for it in status(page)["keys"]].count(id) == left
    expect(row).to_have_count(0)


def sign_out(page):
    page.get_by_text("Sign out").click()
    expect(page.locator("#login")).to_be_visible()
    assert page.evaluate("sessionStorage.length") == 0
    assert manifest["access_key"] not in page.content()


def look_with_a_read_only_token(page):
    assert put(page, "kept", "private", b"words").ok
    page.fill("#token", command(page, "create-token", name="monitor", read_only=True)["token"])
    page.click("#login button")
    expect(page.locator("#session")).to_contain_text("monitor, read-only")
    pages = {"cluster": "n4", "buckets": "kept", "buckets?bucket=kept": "cannot list or read objects", "keys": manifest["access_key"]}
    for place, words in pages.items():
        page.goto(f"{origin}/#{place}")
        expect(page.locator("main").get_by_text(words).filter(visible=True).first).to_be_visible()
        expect(page.locator("button:visible")).to_have_text(["Sign out"])

    # It is the node that refuses, and not only the page that offers nothing.
    before = status(page)["keys"]
    page.locator("#keys tr", has_text=manifest["access_key"]).get_by_text("Revoke").dispatch_event("click")
    choose(page, "Revoke")
    expect(page.locator("dialog [role=alert]")).to_have_text("the token monitor is read-only")
    assert status(page)["keys"] == before


def make_a_key_with_two_nodes_dead(page):
    before = status(page)["keys"]
    for nth in 2, 3:
        signal_node(nth, signal.SIGKILL)
    page.click("nav >> text=Keys")
    page.click("#new-key")
    page.fill("dialog input", "orphan")
    choose(page, "Create")
    expect(page.locator("dialog [role=alert]")).to_have_text(re.compile(r"\w"))
    assert status(page)["keys"] == before
    expect(page.locator("dialog [role=alert]")).to_contain_text("no key was made")


take_steps(globals())
