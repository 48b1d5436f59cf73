"""Finds deleted objects in the console, and restores versions."""

from playwright.sync_api import expect
from support import card, choose, delete, downloaded, headers, origin, put, set_versioning, take_steps

HOSTILE = "<img src=x onerror=alert(1)>"


def history(page, key):
    return page.request.get(f"{origin}/v1/versions", params={"bucket": "kept", "key": key}, headers=headers).json()["versions"]


def restore_what_was_deleted(page):
    for key in ["gone/deep/.env", "mixed/a", "mixed/b", HOSTILE, "live"]:
        assert put(page, "kept", key, b"draft").ok and put(page, "kept", key, key.encode()).ok
    for key in ["gone/deep/.env", "gone/deep/.env", "mixed/a", HOSTILE, "never there"]:
        delete(page, "kept", key)
    page.goto(f"{origin}/#buckets?bucket=kept")
    names = page.locator("#entries .name")
    expect(names).to_have_text(["mixed/", "live"])
    expect(page.locator("#count")).to_have_text("2 current objects in this bucket.")
    page.get_by_label("Show deleted").check()
    expect(names).to_have_text(["gone/", "mixed/", HOSTILE, "live", "never there"])
    expect(page.locator("#entries .deleted .name")).to_have_text(["gone/", HOSTILE, "never there"])
    card(page, "never there").get_by_text("Restore").click()
    expect(page.locator("#notice")).to_have_text("never there: no version of it is left")

    card(page, "onerror").get_by_text("Restore").dblclick()
    expect(page.locator("#notice")).to_have_text(f"Restored {HOSTILE}.")
    assert downloaded(page, card(page, "onerror").locator("a")) == HOSTILE.encode()
    assert [it["is_marker"] for it in history(page, HOSTILE)] == [False, True, False, False]
    expect(page.locator("#count")).to_have_text("3 current objects in this bucket.")
    card(page, "live").get_by_text("Delete").click()
    choose(page, "Delete")
    expect(card(page, "live")).to_have_class("deleted")

    page.click("#entries >> text=gone/")
    page.click("#entries >> text=deep/")
    expect(card(page, ".env")).to_be_visible()
    page.reload()
    card(page, ".env").get_by_text("Restore").click()
    assert downloaded(page, card(page, ".env").locator("a")) == b"gone/deep/.env"


def undo_an_overwrite(page):
    for body in b"first", b"second!":
        assert put(page, "kept", "letter", body).ok
    page.goto(f"{origin}/#buckets?bucket=kept")
    card(page, "letter").get_by_text("Versions").click()
    rows, said = page.locator("dialog tr"), page.locator("dialog [role=status]")
    expect(rows).to_have_count(2)
    assert put(page, "kept", "letter", b"unseen by the page").ok
    rows.last.get_by_text("Restore").click()
    expect(said).to_contain_text("has changed since")
    expect(rows).to_have_count(3)
    set_versioning(page, "Suspended")
    rows.last.get_by_text("Restore").click()
    expect(said).to_contain_text("enable the bucket's versioning first")
    set_versioning(page, "Enabled")
    rows.last.get_by_text("Restore").click()
    expect(said).to_contain_text("Restored the version of")
    expect(rows).to_contain_text(["5 Bcurrent", "18 BRestore", "7 BRestore", "5 BRestore"])
    choose(page, "Close")
    expect(card(page, "letter")).to_contain_text("5 B")
    assert downloaded(page, card(page, "letter").locator("a")) == b"first"


def page_through_deleted_objects(page):
    keys = [f"many/k{nth:03}" + ("/inner" if nth % 3 == 0 else "") for nth in range(105)]
    for nth, key in enumerate(keys):
        assert put(page, "kept", key, b"x").ok
        if nth % 2:
            delete(page, "kept", key)
    page.goto(f"{origin}/#buckets?bucket=kept&prefix=many/&deleted=true")
    expect(page.locator("#entries > *")).to_have_count(100)
    page.click("#more")
    expect(page.locator("#entries > *")).to_have_count(105)
    expect(page.locator("#more")).to_be_hidden()
    short = [key.removeprefix("many/").removesuffix("inner") for key in keys]
    assert sorted(page.locator("#entries .name").all_text_contents()) == short
    assert sorted(page.locator("#entries .deleted .name").all_text_contents()) == short[1::2]


take_steps(globals())
