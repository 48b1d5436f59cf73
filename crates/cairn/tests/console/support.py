"""What the scripts of steps share. Their arguments: cluster.json, and the steps to take."""

import json
import os
import shutil
import sys
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

manifest = json.loads(Path(sys.argv[1]).read_text())
origin = manifest["nodes"][0]["admin"]
headers = {"authorization": f"Bearer {manifest['admin_token']}"}
expect.set_options(timeout=120_000)


def signal_node(nth, which):
    os.kill(int(Path(manifest["nodes"][nth]["pid_file"]).read_text()), which)


def put(page, bucket, key, data, **more):
    return page.request.put(f"{origin}/v1/object", params={"bucket": bucket, "key": key}, headers=headers | more, data=data)


def status(page):
    return page.request.get(f"{origin}/v1/status", headers=headers).json()


def command(page, which, **fields):
    answer = page.request.post(f"{origin}/v1/commands", headers=headers, data={"command": which} | fields)
    assert answer.ok, answer.text()
    return answer.json()


def delete(page, bucket, key):
    assert page.request.delete(f"{origin}/v1/object", params={"bucket": bucket, "key": key}, headers=headers).ok


def set_versioning(page, state):
    """Of the bucket `kept`."""
    body = f"<VersioningConfiguration><Status>{state}</Status></VersioningConfiguration>"
    assert page.request.put(os.environ["CAIRN_VERSIONING_URL"], data=body).ok


def choose(page, choice):
    page.locator("dialog").get_by_role("button", name=choice, exact=True).click()


def upload(page, **files):
    page.set_input_files("#upload input", [{"name": name, "mimeType": "text/plain", "buffer": data} for name, data in files.items()])


def downloaded(page, locator):
    with page.expect_download() as download:
        locator.click()
    return Path(download.value.path()).read_bytes()


def card(page, name):
    return page.locator("#entries > div", has_text=name)


def sign_in(page):
    page.goto(origin)
    page.fill("#token", f"\u201c{manifest['admin_token']}\u201d")
    page.click("#login button")
    expect(page.locator("#login-hint")).to_contain_text("Wrong token")
    page.reload()
    page.fill("#token", manifest["admin_token"])
    page.click("#login button")
    expect(page.locator("#verdict")).to_contain_text("Your data is safe")


def take_steps(known):
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.context.set_default_timeout(120_000)
        surprises = []
        page.on("pageerror", surprises.append)
        for step in ["sign_in", *sys.argv[2:]]:
            (known | {"sign_in": sign_in})[step](page)
            if folder := os.environ.get("CAIRN_SCREENSHOTS"):
                page.screenshot(path=f"{folder}/{step}.png")
        assert not surprises, surprises
