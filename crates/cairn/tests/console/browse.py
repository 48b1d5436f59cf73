"""Uses the console as an operator would. Arguments: cluster.json, and the cairn binary."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

manifest_path, cairn = sys.argv[1:]
manifest = json.loads(Path(manifest_path).read_text())
origin = manifest["nodes"][0]["admin"]
expect.set_options(timeout=120_000)


def admin(*arguments):
    subprocess.run([cairn, "admin", "--cluster", manifest_path, *arguments], check=True)


def signal_node(nth, which):
    os.kill(int(Path(manifest["nodes"][nth]["pid_file"]).read_text()), which)


def screenshot(page, name, after_ms=0):
    # Off by default, as no test reads the pictures. Set it to look at a change to the console. No
    # gain was measured, and there is no journal entry.
    if folder := os.environ.get("CAIRN_SCREENSHOTS"):
        page.wait_for_timeout(after_ms)  # for the plots to fill
        page.screenshot(path=f"{folder}/{name}.png", full_page=True)


def sign_in(page):
    page.goto(origin)
    page.fill("#token", "wrong")
    page.click("#login button")
    expect(page.locator("#login-hint")).to_contain_text("not this cluster's")
    expect(page.locator("main")).to_be_hidden()
    page.fill("#token", manifest["admin_token"])
    page.click("#login button")


def look_at_a_healthy_cluster(page):
    expect(page.locator("#verdict")).to_contain_text("Your data is safe")
    expect(page.locator("#verify")).to_contain_text(re.compile(r"Running: [1-9][\d,]{4,} answers checked, 0 wrong"))
    expect(page.locator("#requests .legend")).to_contain_text(re.compile(r"gets [1-9]"))
    expect(page.locator(".disks canvas")).to_have_count(12)
    inked = "canvas => canvas.getContext('2d').getImageData(0, 0, 200, 50).data.some(Boolean)"
    assert page.evaluate(f"[...document.querySelectorAll('.disks canvas')].every({inked})")
    screenshot(page, "console", after_ms=24_000)


def browse(page):
    picture = page.screenshot()
    page.click("nav >> text=Buckets")
    page.click("#entries >> text=photos")
    page.set_input_files("#upload input", {"name": "uploaded.png", "mimeType": "image/png", "buffer": picture})
    preview = page.locator("a", has_text="uploaded.png").locator("img")
    expect(preview).to_have_js_property("naturalWidth", page.viewport_size["width"])
    screenshot(page, "console-buckets")

    for name in ["page.html", "drawing.svg", "disguised.png", "uploaded.png"]:
        with page.expect_download() as download:
            page.click(f"#entries >> text={name}")
        assert download.value.suggested_filename == name
    assert Path(download.value.path()).read_bytes() == picture

    link = origin + page.locator("a", has_text="page.html").get_attribute("href")
    for forged in [link.replace("page", "drawing"), re.sub(r"expires=\d", "expires=9", link)]:
        assert page.request.get(forged).status == 403
    for path in ["status", "vitals", "locate", "objects", "nodes/n1/extents"]:
        assert page.request.get(f"{origin}/v1/{path}").status == 401
    assert page.request.put(f"{origin}/v1/object?bucket=photos&key=x").status == 401
    assert page.request.post(f"{origin}/v1/verify").status == 401

    page.click("#entries >> text=onerror")
    expect(page.locator("#entries")).to_contain_text("\"'><svg onload=alert(1)>.png")
    expect(page.locator("#crumbs")).to_contain_text("<img src=x onerror=alert(1)>")
    assert page.evaluate("window.hacked") is None


def watch_a_rebuild(page):
    page.click("nav >> text=Cluster")
    signal_node(3, signal.SIGKILL)
    expect(page.locator("#verdict")).to_contain_text("check its node")
    # With a source paused, the rebuild cannot finish before it has been seen.
    signal_node(2, signal.SIGSTOP)
    admin("declare-lost", "n4", "--yes")
    expect(page.locator("#rebuild")).to_contain_text("partitions to go")
    expect(page.locator("#nodes")).to_contain_text("lost")
    screenshot(page, "console-rebuilding")
    signal_node(2, signal.SIGCONT)
    expect(page.locator("#verdict")).to_contain_text("Your data is safe")
    expect(page.locator("#rebuild")).to_contain_text("Nothing to rebuild")


with sync_playwright() as playwright:
    browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
    page = browser.new_page(viewport={"width": 1200, "height": 800})
    page.set_default_timeout(120_000)
    surprises = []
    page.on("pageerror", surprises.append)
    page.on("dialog", surprises.append)
    page.on("request", lambda request: request.url.startswith((origin, "data:")) or surprises.append(request.url))
    for step in [sign_in, look_at_a_healthy_cluster, browse, watch_a_rebuild]:
        step(page)
    assert not surprises, surprises
