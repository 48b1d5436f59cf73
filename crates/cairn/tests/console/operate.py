"""Runs a cluster from the console."""

import os
import re
import signal

from playwright.sync_api import expect
from support import card, choose, downloaded, headers, manifest, origin, put, set_versioning, signal_node, status, take_steps, upload


def make_a_bucket_and_a_key(page):
    page.click("nav >> text=Buckets")
    expect(page.locator("#entries a", has_text="open")).to_contain_text("public")
    expect(page.locator("#entries a", has_text="kept")).not_to_contain_text("public")
    page.click("#new-bucket")
    page.fill("dialog input", "Not Valid")
    choose(page, "Create")
    expect(page.locator("dialog [role=alert]")).to_contain_text("lower-case")
    page.fill("dialog input", "letters")
    page.select_option("dialog select", label="Like users/ann/")
    choose(page, "Create")
    expect(page.locator("#crumbs")).to_contain_text("letters")
    assert status(page)["grouping_depths"] == {"letters": 2}
    page.click("nav >> text=Buckets")
    expect(page.locator("#entries")).to_contain_text("letters")

    page.click("nav >> text=Keys")
    page.click("#new-key")
    page.fill("dialog input", "<b>post</b>")
    page.locator("dialog select").first.select_option("write")
    page.locator("dialog select").last.select_option("letters")
    choose(page, "Create")
    expect(page.get_by_label("Secret")).to_have_value(re.compile(r"^\w{40}$"))
    key_id = page.get_by_label("Id", exact=True).input_value()
    choose(page, "Close")
    expect(page.locator("#keys tr", has_text=key_id).locator("td")).to_have_text(["<b>post</b>", key_id, "write on letters", "ChangeRevoke"])


def upload_over_a_name(page):
    page.goto(f"{origin}/#buckets?bucket=letters")
    upload(page, one=b"first")
    expect(page.locator("#notice")).to_have_text("Uploaded 1 of 1.")
    expect(page.locator("#upload-bar")).to_have_js_property("value", 1)
    too_long = "x" * 1100
    upload(page, **{"one": b"second", too_long: b"", "other": b"new"})
    expect(page.locator("dialog")).to_contain_text("one exists")
    choose(page, "Skip")
    expect(page.locator("#notice")).to_contain_text(f"Uploaded 1 of 3. {too_long} failed: the key is longer")
    assert downloaded(page, card(page, "one").locator("a")) == b"first"
    upload(page, one=b"third")
    choose(page, "Replace")
    expect(page.locator("#notice")).to_have_text("Uploaded 1 of 1.")
    # What the page sends for a name that was free when it looked.
    assert put(page, "letters", "one", b"late", **{"if-none-match": "*"}).status == 412
    assert downloaded(page, card(page, "one").locator("a")) == b"third"


def search_reload_and_delete(page):
    for key in ["2027 #?/april", "2027 #?/august", "2027 #?/may"]:
        assert put(page, "letters", key, key.encode()).ok
    page.reload()
    page.click("#entries >> text=2027")
    page.fill("#search input", "a")
    page.press("#search input", "Enter")
    expect(page.locator("#entries > div")).to_have_count(2)

    # As after ten minutes, the links that come with the listing are refused.
    page.route("**/v1/objects?*", lambda route: route.fulfill(body=re.sub(r"expires=\d+", "expires=1", route.fetch().text())))
    page.reload()
    expect(page.locator("#crumbs")).to_have_text("Buckets / letters / 2027 #?")
    link = card(page, "august").locator("a")
    assert page.request.get(origin + link.get_attribute("href")).status == 403
    assert downloaded(page, link) == b"2027 #?/august"
    page.unroute_all()

    for choice, left in [("Cancel", 2), ("Delete", 1)]:
        card(page, "april").get_by_text("Delete").click()
        expect(page.locator("dialog")).to_contain_text("cannot be undone")
        choose(page, choice)
        expect(page.locator("dialog")).to_have_count(0)
        page.reload()
        expect(page.locator("#entries > div")).to_have_count(left)
    for path in ["link", "versions"]:
        assert page.request.get(f"{origin}/v1/{path}?bucket=letters&key=one").status == 401
    assert page.request.delete(f"{origin}/v1/object?bucket=letters&key=one").status == 401


def look_at_versions(page):
    for nth in range(103):
        assert put(page, "kept", "draft", f"{nth}".encode()).ok
    assert put(page, "kept", "drafts", b"another object").ok
    page.goto(f"{origin}/#buckets?bucket=kept")
    card(page, "draft").first.get_by_text("Versions").click()
    choose(page, "Older")
    rows = page.locator("dialog tr")
    expect(rows).to_have_count(103)
    expect(rows.filter(has_text="current")).to_have_count(1)
    assert [downloaded(page, row.get_by_text("Download")) for row in (rows.first, rows.last)] == [b"102", b"0"]
    newest, oldest = (row.get_attribute("title") for row in (rows.first, rows.last))
    link = page.request.get(f"{origin}/v1/link", params={"bucket": "kept", "key": "draft", "version": newest}, headers=headers).json()
    assert page.request.get(origin + re.sub("version=[^&]*", f"version={oldest}", link)).status == 403
    choose(page, "Close")


def double_click_on_replace(page):
    for key in ["a1", "a2"]:
        assert put(page, "open", key, b"original").ok
    page.goto(f"{origin}/#buckets?bucket=open")
    expect(card(page, "a2")).to_be_visible()
    upload(page, a1=b"new", a2=b"new")
    choose(page, "Replace")
    expect(page.locator("dialog[open]")).to_contain_text("a2 exists")
    replace = page.get_by_role("button", name="Replace", exact=True)
    expect(replace).to_be_enabled()
    replace.hover()
    page.mouse.down(click_count=2)
    page.mouse.up(click_count=2)
    assert page.evaluate("document.querySelector('dialog[open] form')?.inert") is False, "the second click answered"
    choose(page, "Skip")
    expect(page.locator("#notice")).to_have_text("Uploaded 1 of 2.")
    assert [downloaded(page, card(page, key).locator("a")) for key in ["a1", "a2"]] == [b"new", b"original"]
    # Two taps may count as two single clicks.
    tap_at_once = """async () => {
        const answer = (await import("/dialog.js")).ask([], ["Replace"]);
        document.querySelector("dialog button").click();
        await new Promise(setTimeout);
        document.querySelector("dialog")?.close("");
        return answer;
    }"""
    assert page.evaluate(tap_at_once) == ""


def delete_after_versioning_was_suspended(page):
    set_versioning(page, "Suspended")
    assert put(page, "kept", "only", b"the only version").ok
    set_versioning(page, "Enabled")
    page.goto(f"{origin}/#buckets?bucket=kept")
    card(page, "only").get_by_text("Delete").click()
    expect(page.locator("dialog")).to_contain_text("Its versions are kept")
    set_versioning(page, "Suspended")
    with page.expect_response(lambda it: it.request.method == "DELETE") as answer:
        choose(page, "Delete")
    assert answer.value.status == 412
    expect(page.locator("dialog [role=alert]")).to_contain_text("versioning has changed")
    choose(page, "Cancel")
    assert downloaded(page, card(page, "only").locator("a")) == b"the only version"

    card(page, "only").get_by_text("Delete").click()
    expect(page.locator("dialog")).to_contain_text("cannot be undone")
    choose(page, "Cancel")
    set_versioning(page, "Enabled")
    card(page, "only").get_by_text("Delete").click()
    choose(page, "Delete")
    expect(page.locator("#entries")).to_contain_text("There is nothing here")
    kept = page.request.get(f"{origin}/v1/versions?bucket=kept&key=only", headers=headers).json()
    assert [it["is_marker"] for it in kept["versions"]] == [True, False]


def see_usage_and_a_quota(page):
    assert put(page, "open", "one", bytes(2048)).ok
    quota = {"command": "set-quota", "bucket": "open", "size": "1KiB"}
    assert page.request.post(f"{origin}/v1/commands", headers=headers, data=quota).ok
    page.click("nav >> text=Buckets")
    expect(page.locator("#entries a", has_text="kept")).to_contain_text("104 objects, 213 B")
    full = page.locator("#entries a", has_text="open")
    expect(full).to_contain_text("1 object, 2.0 KiB of 1.0 KiB: quota reached")
    full.click()
    expect(card(page, "one")).to_be_visible()
    upload(page, two=b"more")
    expect(page.locator("#notice")).to_contain_text("has reached its quota")


def pause_the_node_of_the_page(page):
    signal_node(0, signal.SIGSTOP)
    expect(page.locator("#verdict")).to_contain_text("It is down, hangs, or is out of reach")
    links = page.locator("#verdict a").evaluate_all("links => links.map((link) => link.origin)")
    assert links == [node["admin"] for node in manifest["nodes"][1:]]
    signal_node(0, signal.SIGCONT)
    expect(page.locator("#verdict")).to_contain_text("Your data is safe")


def kill_one_node_and_then_another(page):
    signal_node(3, signal.SIGKILL)
    disk = status(page)["nodes"][3]["disks"][0]["id"]
    expect(page.locator("#verdict")).to_contain_text(f"disk {disk} does not answer")
    expect(page.locator("#verdict")).to_have_class("warn")
    expect(page.locator("details", has_text="n4")).to_contain_text(f"disk {disk}:")
    signal_node(2, signal.SIGKILL)
    expect(page.locator("#verdict")).to_contain_text("Some requests fail")
    expect(page.locator("#verdict")).to_have_class("bad")


def drain_a_node(page):
    before = status(page)["room"]["capacity_bytes"]
    page.locator("summary", has_text="n4").get_by_text("Drain").click()
    choose(page, "Drain")
    expect(page.locator("details", has_text="n4")).to_contain_text("drained")
    assert status(page)["room"]["capacity_bytes"] == before * 3 // 4
    page.locator("summary", has_text="n3").get_by_text("Drain").click()
    choose(page, "Drain")
    expect(page.locator("dialog [role=alert]")).not_to_be_empty()
    choose(page, "Cancel")


def fill_the_disks(page):
    body, names = os.urandom(1 << 20), map(str, range(1000))
    while (room := status(page)["room"])["used_bytes"] < 0.91 * room["capacity_bytes"]:
        assert "are full" not in put(page, "open", next(names), body).text()
    expect(page.locator("#verdict")).to_contain_text("3 disks are nearly full")
    expect(page.locator("#verdict")).to_have_class("warn")
    assert any("are full" in put(page, "open", name, body).text() for name in names)
    expect(page.locator("#verdict")).to_contain_text("are on full disks")
    expect(page.locator("#verdict")).to_have_class("bad")


def begin_a_new_key(page):
    page.click("nav >> text=Keys")
    page.click("#new-key")
    page.fill("dialog input", "late")


def close_new_key_while_the_node_hangs(page):
    begin_a_new_key(page)
    held = []
    page.route("**/v1/commands?*", lambda route: held.append(route))
    choose(page, "Create")
    while not held:
        page.wait_for_timeout(10)
    page.keyboard.press("Escape")
    expect(page.locator("dialog")).to_have_count(0)
    held[0].continue_()
    expect(page.get_by_label("Secret")).to_have_value(re.compile(r"^\w{40}$"))
    choose(page, "Close")
    page.unroute_all()
    expect(page.locator("#keys")).to_contain_text(re.compile(r"late\w+noneChangeRevoke"))


def sign_in_while_the_node_hangs(page):
    page.evaluate("sessionStorage.clear()")
    page.reload()
    page.fill("#token", manifest["admin_token"])
    signal_node(0, signal.SIGSTOP)
    page.click("#login button")
    expect(page.get_by_text("This node does not answer")).to_be_visible()
    expect(page.get_by_role("link", name="n2")).to_have_attribute("href", manifest["nodes"][1]["admin"])
    signal_node(0, signal.SIGCONT)
    expect(page.locator("main")).to_be_visible()


def tell_names_apart(page):
    labels = {"": "this folder's marker", " a b": "␣a b", "a  b": "a␣␣b", "a b": "a b", "a b ": "a b␣", "a\u00a0b": "a⟨U+00A0⟩b"}
    for name in labels:
        assert put(page, "open", f"f/{name}", b"x").ok
    page.goto(f"{origin}/#buckets?bucket=open&prefix=f/")
    expect(page.locator("#entries > div")).to_contain_text(list(labels.values()))
    for label, question in [("a␣␣b", "Delete f/a␣␣b?"), ("marker", "Delete the marker of f/, and nothing in that folder?")]:
        card(page, label).get_by_text("Delete").click()
        expect(page.locator("dialog")).to_contain_text(question)
        choose(page, "Cancel")
        expect(page.locator("dialog")).to_have_count(0)


def delete_on_a_later_page(page):
    for nth in range(103):
        assert put(page, "open", f"many/k{nth:03}", b"x").ok
    page.goto(f"{origin}/#buckets?bucket=open&prefix=many/")
    page.click("#more")
    card(page, "k101").get_by_text("Delete").click()
    choose(page, "Delete")
    expect(page.locator("#entries > div")).to_have_count(102)
    expect(page.locator("#notice")).to_have_text("Deleted many/k101.")
    expect(card(page, "k102")).to_be_in_viewport()


def upload_offline(page):
    page.goto(f"{origin}/#buckets?bucket=open&prefix=empty/")
    expect(page.locator("#entries")).to_contain_text("There is nothing here")
    page.context.set_offline(True)
    upload(page, letter=b"text")
    expect(page.locator("#unlisted")).to_contain_text("no answer came")
    expect(page.locator("#notice")).to_contain_text("letter failed")
    page.context.set_offline(False)


def count_deleted_objects(page):
    assert put(page, "kept", "gone", b"old").ok
    assert page.request.delete(f"{origin}/v1/object?bucket=kept&key=gone&keep_versions=true", headers=headers).ok
    page.click("nav >> text=Buckets")
    bucket = page.locator("#entries a", has_text="kept")
    expect(bucket).to_contain_text("1 object, 3 B (with any old versions and parts)")
    bucket.click()
    page.locator("#entries").get_by_text("Show deleted objects").click()
    expect(card(page, "gone")).to_contain_text("Restore")


def use_the_keyboard(page):
    page.goto(f"{origin}/#buckets?bucket=open")
    page.click("#search input")
    page.keyboard.press("Tab")
    expect(page.get_by_role("button", name="Upload")).to_be_focused()
    with page.expect_file_chooser():
        page.get_by_role("button", name="Upload").press("Enter")
    # On a busy machine n4 may seem silent for a moment, and rightly have no such button.
    while (healthy := status(page))["nodes"][3]["disks"][0]["state"] != "up":
        pass
    page.route("**/v1/status?*", lambda route: route.fulfill(json=healthy))
    page.goto(origin)
    drain = page.locator("summary", has_text="n4").get_by_role("button")
    drain.focus()
    for _ in range(2):
        with page.expect_response("**/v1/status?*"):
            pass
    expect(drain).to_be_focused()
    page.unroute_all(behavior="wait")


def use_a_phone(page):
    size = page.viewport_size
    page.set_viewport_size({"width": 360, "height": 640})
    page.goto(f"{origin}/#buckets?bucket=open&prefix=holidays/")
    expect(page.locator("#crumbs")).to_contain_text("holidays")
    assert page.locator("#crumbs").bounding_box()["height"] < 50
    begin_a_new_key(page)
    choose(page, "Create")
    for control in [page.get_by_label("Secret"), page.get_by_role("button", name="Close")]:
        expect(control).to_be_in_viewport(ratio=0.99)
    choose(page, "Close")
    page.set_viewport_size(size)


def follow_a_drain(page):
    page.click("nav >> text=Cluster")
    node = page.locator("#nodes details", has_text="n4")
    node.locator("summary button").click()
    choose(page, "Drain")
    expect(node.locator("summary")).to_contain_text(re.compile(" drain(ing|ed)"))
    expect(node.locator(".disks").get_by_text("drained")).to_be_visible()


def lose_a_node_of_many_disks(page):
    signal_node(3, signal.SIGSTOP)
    lines = page.locator("#verdict li")
    expect(lines.filter(has_text="check its node")).to_have_count(6)
    expect(lines.first).to_contain_text("cairn admin give-up n4")
    page.click("#verdict summary")
    expect(lines.last).to_be_visible()


def see_partial_figures(page):
    signal_node(3, signal.SIGKILL)
    expect(page.locator("#nodes summary", has_text="n4")).to_contain_text("size unknown")
    expect(page.locator("#stored")).to_contain_text("without 6 disks out of service")
    expect(page.locator("#rebuild")).to_have_text("Waiting for disks to return")


def see_disks_catch_up(page):
    # Real disks catch up between two looks. So these stay away, and the page is told that they are back.
    names = map(str, range(1000))
    assert page.request.post(f"{origin}/v1/commands", headers=headers, data={"command": "create-bucket", "name": "missed"}).ok
    while not any(disk["to_catch_up"] for disk in status(page)["nodes"][3]["disks"]):
        put(page, "missed", next(names), b"x")
    seen = status(page)
    for disk in seen["nodes"][3]["disks"]:
        disk["state"] = "catching-up"
    page.route("**/v1/status?*", lambda route: route.fulfill(json=seen | {"to_move": 0}))
    expect(page.locator("#rebuild")).to_contain_text(re.compile(r"[1-9]\d* partitions? to go"))
    expect(page.locator("#nodes details", has_text="n4")).to_contain_text(re.compile(r"partitions, [1-9]\d* to go"))


take_steps(globals())
