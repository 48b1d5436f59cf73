"""Checks that the console is legible, and that a slip of the hand does no harm."""

from playwright.sync_api import expect
from support import card, choose, delete, origin, put, status, take_steps, upload

# Every text that is on show, and whose contrast with what lies behind it is below WCAG's 4.5 to 1.
FAINT_TEXTS = """() => {
    const channels = (colour) => colour.match(/[\\d.]+/g).map(Number);
    const linear = (value) => (value <= 10 ? value / 255 / 12.92 : ((value / 255 + 0.055) / 1.055) ** 2.4);
    const light = (colour) => [0.2126, 0.7152, 0.0722].reduce((sum, weight, nth) => sum + weight * linear(channels(colour)[nth]), 0.05);
    const behind = (it) => {
        const colour = getComputedStyle(it).backgroundColor;
        return channels(colour)[3] === 0 ? behind(it.parentElement) : colour;
    };
    const hasText = (it) => it.checkVisibility() && [...it.childNodes].some((node) => node.nodeType === Node.TEXT_NODE && node.data.trim());
    const contrast = (it) => Math.exp(Math.abs(Math.log(light(getComputedStyle(it).color) / light(behind(it)))));
    return [...document.querySelectorAll("body *")].filter((it) => hasText(it) && contrast(it) < 4.5).map((it) => it.textContent);
}"""


def read_in_light_and_dark(page):
    assert put(page, "kept", "gone", b"x").ok
    delete(page, "kept", "gone")
    seen = status(page) | {"troubles": ["a trouble"]}
    for node, state in zip(seen["nodes"], ["up", "catching-up", "silent", "drained"]):
        node["disks"][0]["state"] = state
    page.route("**/v1/status?*", lambda route: route.fulfill(json=seen))
    for place, words in {"cluster": "silent", "buckets": "public", "buckets?bucket=kept&deleted=true": "gone", "keys": "Rights"}.items():
        page.goto(f"{origin}/#{place}")
        expect(page.locator("main").get_by_text(words).filter(visible=True).first).to_be_visible()
        for scheme in "light", "dark":
            page.emulate_media(color_scheme=scheme)
            assert page.evaluate(FAINT_TEXTS) == [], (place, scheme)
    page.unroute_all(behavior="wait")


def see_long_names(page):
    folder, name = "d" * 400 + "/" + "e/" * 50, "n" * 500
    assert put(page, "kept", folder + name, b"x").ok
    page.goto(f"{origin}/#buckets?bucket=kept&prefix={folder}")
    expect(card(page, "nnn").locator(".name")).to_have_attribute("title", name)
    assert card(page, "nnn").bounding_box()["height"] < 250
    for prefix in folder, folder[:401]:
        page.goto(f"{origin}/#buckets?bucket=kept&prefix={prefix}")
        expect(page.locator("#entries .name")).to_have_text(name if prefix == folder else "e/")
        assert page.locator("#crumbs").bounding_box()["height"] < 50


def open_a_bucket_that_is_not_there(page):
    page.goto(f"{origin}/#buckets?bucket=absent")
    expect(page.locator("#entries")).to_have_text("There is no such bucket.")
    expect(page.locator("#buckets button:visible")).to_have_count(0)


def leave_during_an_upload(page):
    page.goto(f"{origin}/#buckets?bucket=open&prefix=inbox/")
    expect(page.locator("#entries")).to_contain_text("There is nothing here")
    held = []
    page.route("**/v1/object?*", lambda route: held.append(route))
    upload(page, slow=b"x")
    while not held:
        page.wait_for_timeout(10)
    page.goto(f"{origin}/#buckets?bucket=kept")
    expect(page.locator("#crumbs")).to_contain_text("kept")
    held[0].continue_()
    expect(page.locator("#notice")).to_have_text("In open/inbox/: Uploaded 1 of 1.")
    page.unroute_all()


def double_click_above_a_delete_button(page):
    assert put(page, "open", "beneath", b"x").ok
    page.goto(f"{origin}/#buckets?bucket=open")
    upload(page, beneath=b"y")
    choose(page, "Replace")
    expect(page.locator("#notice")).to_have_text("Uploaded 1 of 1.")
    # The clicks go to the button and not to a place, as the banner above may grow at any time.
    button = card(page, "beneath").get_by_text("Delete")
    expect(button).to_be_visible()
    # The question is asked only after a listing, which a click would have begun at once.
    page.evaluate("window.calls = []; window.fetch = ((real) => (url, options) => (calls.push(url), real(url, options)))(fetch); 0")
    for click_count, listings in (2, 0), (1, 1):
        button.dispatch_event("click", {"detail": click_count})
        assert page.evaluate("calls.filter((url) => url.includes('beneath')).length") == listings
    choose(page, "Cancel")


take_steps(globals())
